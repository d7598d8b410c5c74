# The commands refused a self-signed certificate

**Found by** an independent tester (a model). With `SSL_CERT_FILE` naming the certificate of `openssl req -x509`, Python connected, and `dorado` failed with `CaUsedAsEndEntity`.

**Cause.** OpenSSL marks such a certificate as an authority's, and webpki lets no server present one.

**Fix.** The client accepts that one error if the certificate equals a trusted one. webpki has checked its dates by then, and the client still checks its names.

**Test.** `self_signed_certificate_is_accepted_only_if_it_is_trusted_current_and_for_the_host`, which also pins that order of webpki's checks.
