# A declaration with another network's root key stayed pending

**Found by** a developer (a model), from the code.

**How it showed.** With the right API token and another network's `root.key`, `declare-lost` saved a pending declaration that the peer then
refused. Every later run had to cancel it first. A directory that is wholly another network's was already refused for its token.

**Cause.** Only the installation checked the signature, after the file was saved.

**Fix.** The diagnosis has the peer's root public key, and the commands compare it before they ask for a proposal.

**Cost.** One diagnosis for each page of proposals.

**Test.** `operator_mistakes::root_key_of_another_network_signs_no_declaration`.
