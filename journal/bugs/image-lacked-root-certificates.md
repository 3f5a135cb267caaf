# The image lacked root certificates

**Found by** the independent test of outside systems.

**Symptom.** HTTPS to object storage failed with `certificate signed by unknown authority`.

**Cause.** The image is built from `scratch`.

**Fix.** The Dockerfile installs the builder's bundle, so a `GO_IMAGE` must have `/etc/ssl/certs/ca-certificates.crt`.

**Test.** `TestImageHasRootCertificates`, which reads the Dockerfile. The image was not built again.
