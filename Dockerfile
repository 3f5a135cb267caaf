# docker build -t puckett .
ARG GO_IMAGE=golang:1.26
FROM $GO_IMAGE AS build
WORKDIR /source
COPY . .
ARG VERSION
RUN CGO_ENABLED=0 go build -trimpath -ldflags "-X main.releaseVersion=$VERSION" -o /image/usr/local/bin/puckett ./cmd/puckett && \
    install -D -m 644 /etc/ssl/certs/ca-certificates.crt /image/etc/ssl/certs/ca-certificates.crt && \
    install -d -m 1777 /image/tmp && \
    install -d -m 750 /state/puckett

FROM scratch
COPY --from=build /image/ /
COPY --from=build --chown=65532:65532 /state/ /var/lib/
USER 65532:65532
WORKDIR /var/lib/puckett
ENV PATH=/usr/local/bin PUCKETT_CLUSTER=/var/lib/puckett/cluster.yaml
ENTRYPOINT ["puckett"]
