# docker build -t kestrel .
# docker run --network host --user "$(id -u)" --stop-timeout 30 -v "$PWD/hall/e0:/node" kestrel edge --dir /node
#
# That user cannot listen on port 443 until the host has sysctl net.ipv4.ip_unprivileged_port_start=443.
#
# Give a controller `--ipc host` too. It keeps the proof that its disk is not an old one in /dev/shm, and without that it cannot
# return by itself while another controller is away.
#
# Cameras need ffmpeg: docker build --target camera -t kestrel-camera .

FROM golang:1.26-bookworm AS build
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY . .
RUN CGO_ENABLED=0 go build -trimpath -o /kestrel ./cmd/kestrel

FROM debian:bookworm-slim AS camera
RUN apt-get update && apt-get install -y --no-install-recommends ffmpeg && rm -rf /var/lib/apt/lists/*
COPY --from=build /kestrel /usr/local/bin/kestrel
USER 65532
ENTRYPOINT ["kestrel"]

FROM scratch
COPY --from=build /kestrel /usr/local/bin/kestrel
USER 65532
ENTRYPOINT ["/usr/local/bin/kestrel"]
