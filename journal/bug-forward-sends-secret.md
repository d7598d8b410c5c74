# `--forward` sent the station's secret to the other service

**Found by** an independent tester (a model), with a mock service. The service got the console's `PASSWORD` or `PASSKEY` unless the URL had a
parameter of that name. With `http_proxy` set, the proxy got it too. Another tester saw a 200 with `INVALIDPASSWORDID` counted as accepted.

**Cause.** Only `create_reading` had the rule for secrets. `reqwest` reads proxy variables by default. The body of a response was never read.

**Fix.** `UploadForm::list_parameters` omits secrets, and both the reading and the forwarded request are built from it. The client uses no proxy.
The first 4 KiB of a response are searched for a refusal, and are never logged, as a service may repeat the request.

**Cost.** An owner who used one secret for both services has to put it in the URL. `login add` says so for a URL without a login.

**Test.** `forwarded_upload_has_no_secret_of_the_login_uses_no_proxy_and_counts_as_its_body_says`.
