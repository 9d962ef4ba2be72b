# The tool, and all that a rehearsal needs. From the root of a clone: docker build -f deploy/Dockerfile -t changeover .
FROM golang:1.26-bookworm AS build
WORKDIR /src
COPY . .
RUN make install-lab PREFIX=/usr/local DESTDIR=/image

FROM debian:bookworm-slim
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /image/ /
RUN useradd --create-home --uid 1025 changeover
USER 1025
WORKDIR /home/changeover
ENV PATH=$PATH:/usr/local/lib/changeover/bin
ENTRYPOINT ["changeover"]
CMD ["--help"]
