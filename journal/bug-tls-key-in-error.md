# Errors repeated a TLS key and a password

**Found by** an independent tester (a model). A `--tls-key` file without line breaks appeared whole in the error, as ASCII codes. `--api https://user:password@host`
was repeated too.

**Cause.** The errors of the PEM parser and of clap quote their input.

**Fix.** Only I/O errors of the PEM parser are shown, for both files. The parser of `--api` does not repeat its value. A key that is passed in place of a path
is redacted like a code.

**Test.** `errors_repeat_no_tls_key_and_no_password`.
