# A venue. Keep "# end of venue" as the last line, which shows that the file is whole.
# `kestrel init venue.yaml --out DIR` checks this file and makes each node's folder from it.
# Outside the lists of nodes and feeds, every value shown is the default.
#
# An address is host:port. Others dial the host, and the node listens only there if that is one of its IP addresses. A name stands
# for all its interfaces, and so does `public` with a `doors.address` that is no edge's own. `ops` listens only at its host, which may be 0.0.0.0 for all.
# This one is three servers, each with an edge and a controller and two with an origin, and a machine for the cameras' encoders.
# Only an edge's `public` port should be open to fans. `ops` has no sign-in; leave it out to turn it off.

# What fans and operators see.
name: Kestrel Hall

# The fan page's looks. Text is black or white, whichever reads better on each colour. A reload applies a change.
brand:
  background: "#101317"
  accent: "#f5a341"
  logo: "" # an SVG, PNG, WebP or JPEG of up to 16 kB, as `base64 -w0 FILE` prints it; it is shown 32 points high

# The bitrates on offer, rising, 1 to 16 of them. Changing them takes a stop of the whole venue.
ladder_kbps: [800, 1400, 2400, 4000, 7000, 12000]

# How far behind the camera screens aim to be, from 0.6 to 6 seconds. A phone can hold no more than this in hand, so a
# lower setting costs picture quality, and a failed link shows for longer. A reload applies a change.
live_delay_s: 2.5

# Three survive the loss of one, and five the loss of two. No two may share a machine.
controllers:
  - name: c0
    address: server0.hall.example:7100 # edges dial it
    peer: server0.hall.example:7101 # the other controllers dial it
    console: server0.hall.example:7102 # the console and the operator's API, by HTTPS; leave it out to turn it off
    ops: server0.hall.example:7109 # /metrics, /healthz and /readyz, by HTTP
  - { name: c1, address: server1.hall.example:7100, peer: server1.hall.example:7101, console: server1.hall.example:7102, ops: server1.hall.example:7109 }
  - { name: c2, address: server2.hall.example:7100, peer: server2.hall.example:7101, console: server2.hall.example:7102, ops: server2.hall.example:7109 }

# Each holds every segment. Two survive the loss of one.
origins:
  - name: o0
    address: server0.hall.example:7200 # edges, encoders and the other origins dial it
    ops: server0.hall.example:7209
  - { name: o1, address: server1.hall.example:7200, ops: server1.hall.example:7209 }

# The servers that phones dial. The plan spreads the links over them, and moves the links of one that fails to the others.
edges:
  - name: e0
    id: 10000 # 0 to 65535; its certificate has it, so it never changes
    public: e0.watch.hall.example:443 # phones dial it, and the certificate that they see must name this host
    address: server0.hall.example:7300 # other edges must reach it there
    ops: server0.hall.example:7309
    kbps: 0 # the most that it can send, so that init and can-stop can tell whether the other edges suffice; 0 is unknown
  - { name: e1, id: 10001, public: e1.watch.hall.example:443, address: server1.hall.example:7300, ops: server1.hall.example:7309 }
  - { name: e2, id: 10002, public: e2.watch.hall.example:443, address: server2.hall.example:7300, ops: server2.hall.example:7309 }

# The servers that can fail together (docs/rooms.md). With none listed, each is taken to fail alone.
rooms: []
  # - { name: north, nodes: [c0, o0, e0], links: ["north-*"] } # those links are sent from this room while it works
  # - { name: south, nodes: [c1, o1, e1] }
  # - { name: east, nodes: [c2, e2, annex] }

# One for each bottleneck on the way to the phones.
links:
  - name: north-1
    id: 0 # 0 to 65535; plans and drains name the link by it, so it never changes
    kbps: 300000 # the rate on the wire towards the phones; a reload applies a change
    subnets: [10.20.0.0/22, "2001:db8::/64"] # the addresses of its phones
    senders: 0 # how many send on it at a time, each with an equal part of kbps and of the phones; 0 is one, or above 2 Gbit/s one for each, by its first kbps
  - { name: north-2, id: 1, kbps: 300000, subnets: [10.20.4.0/22, "2001:db8:4::/64"] }
  # With addresses in place of subnets, a link is an edge too, of that one link, on a machine of its own.
  # - { name: annex, id: 2, kbps: 300000, public: annex.watch.hall.example:443, address: annex.hall.example:7300, ops: annex.hall.example:7309 }
  # With air in place of subnets, it is a radio (docs/wifi.md). That is the share of all time in which it can send, and kbps is the wire behind it.
  # - { name: east-1-5g, id: 3, kbps: 1000000, air: 0.88, aliases: ["02:00:00:00:0a:01"] }

# The seats, for `kestrel plan` (docs/planning.md). Each stand's fans are taken to be spread evenly over its links.
stands: []
  # - { name: North stand, seats: 600, links: ["north-*"] }

wifi:
  subnets: [] # the addresses of the phones on all the radios, such as [10.30.0.0/16]
  # Where `kestrel locator` learns which phone is on which radio (docs/wifi.md).
  locator:
    hosts: [] # where the playbook runs one: the DHCP servers, if it is to read their leases
    ops_port: 0 # for metrics and health, such as 7409
    radius_port: 0 # for accounting, usually 1813. The secret is in the locator's keys/radius-secret
    leases: [] # dnsmasq's or Kea's files, such as [/var/lib/misc/dnsmasq.leases]
    hostapd: [] # control interfaces, such as [/run/hostapd/wlan0, "ap7.hall.example:8877"]

# The cameras. `kestrel camera` runs all that have a source, and `kestrel camera NAME` one.
feeds:
  - name: main
    title: Main camera # what fans see
    restricted: false # true keeps it, and its angle of every replay, from any ticket that does not name it (docs/rights.md)
    # This camera's own delay, from 0.3 to 6 seconds; 0 is the venue's. Under 0.6 its encoder makes shorter parts, which cost the
    # edges more (docs/video-in.md). A reload tells the screens, and the encoder needs a restart to change its parts.
    live_delay_s: 0
    host: encoder.hall.example # the machine that encodes it; leave it out, and the playbook installs no encoder for it
    # An srt, rtmp or rtsp URL, a file to play on a loop, or `pattern`. With the host 0.0.0.0 it waits for the camera
    # to push, with the key that `kestrel camera-key` prints. Only the encoders are given it, so it may hold a password.
    source: srt://0.0.0.0:9000
    # Whether an http or tcp URL is `live` or a `recording`. Left empty, a stream is known by its pace, and an ended
    # playlist plays only if it says that it is a recording.
    source_kind: ""
    source_fps: 0 # pictures a second of bare H.264, HEVC or JPEG, which has no time stamps; 0 has a live one's measured
    preset: veryfast # x264's, from ultrafast to medium; leave it out to have one picked by the machine's cores
    # How long its pictures take to reach the encoder. Unless the camera states when it filmed them, that keeps the angles of
    # a play on the same instant. The console shows all cameras at one instant, so a wrong value can be seen there.
    delay_ms: 0
    capture_time: "" # `arrival` ignores the times that the camera states, for one whose clock is a few seconds slow
    # What fans can hear. The first plays unless they pick another. With none, it is the source's first track.
    sounds:
      - track: 1 # of those that the picture's programme has
        # That track's left and right channel, such as [3, 4], one for both, or six to mix down as L, R, C, LFE, Ls and Rs.
        # With none, the first two, or stated surround sound mixed down.
        channels: []
        label: "" # what fans pick it by
        language: "" # such as en or pt-BR
        role: main # or alternate, commentary, dub, or description for audio description
    sound_track: 1 # short for the track of one sound
    sound_channels: [] # and for its channels
    captions: "" # the language of its CEA-608 captions, such as en; with none, they are offered from when the first come
    # The rungs of ladder_kbps that your own encoder sends, as H.264 with a key frame every 2 s. They go out with no transcoding.
    passthrough_kbps: []
    more_sources: [] # that encoder's further streams, if it does not send all its pictures in one MPEG-TS
    standby_sources: [] # the source, and any more, of a second encoder that takes over when this one fails: `kestrel camera --standby`
    encoder: libx264 # for transcoding: or h264_nvenc, h264_qsv or h264_vaapi on a GPU

# Of every camera and published clip: 25, 30, 50 or 60. Use the cameras' own rate, or half of it; 30 and 60 suit 29.97 and 59.94.
# Any other source judders. 50 and 60 take twice the encoder's processor time.
frame_rate: 30

# How much of each live feed an origin holds, and so the longest replay that can be cut. It is held in memory: with
# this ladder, 3.5 MB a second for each feed.
window_seconds: 30
# With more feeds than fit in this, each gets a shorter window, but never under 8 s. The whole process takes up to 1 GB more.
window_mb: 1024

# The replays that an origin keeps on disk, at 3.5 MB for each second of each angle. Past either bound, the oldest expires.
# Unfinished uploads have the same bounds again, to themselves.
max_replays: 200
replays_mb: 12000
# Leave this as it is. In the nodes' copies it says when those two last changed, so that an origin with an older file deletes nothing.
bounds_set_at: 0

# The most video that an edge holds in memory. It uses three fifths of this while its fans watch 12 feeds or fewer. The whole
# process takes an eighth of any video over 270 MB more, and memory for its connections: see "Sizing servers" in docs/performance.md.
# 0 means 80 for each 300 Mbit/s that it sends while another edge is down, and at least 80.
# With less, a full edge whose fans watch many feeds drops segments that it is still sending, and they stall.
cache_mb: 0

# How fans get in (docs/doors.md).
doors:
  # One name for all the edges, such as watch.hall.example: give it every edge's address in DNS. Pages and stock players that are
  # opened there outlast any one edge. With none, the QR code has the first edge's address.
  address: ""
  # Open doors give a ticket to any device on the venue's network.
  open: false
  # Leave these two as they are. In the nodes' copies they say which tickets have ended, by a closing of the doors or an edge's revocation.
  closed_at: 0
  reinstated: []
  # The most that an edge then makes for one link, at once and in each minute. Addresses that take many, such as routers', share as many
  # again. 0 is as many fans as the link carries at the lowest rung, and at least 60.
  tickets_per_minute: 0
  # The venue's own ticketing: the URL of its keys, and the page to which a fan with no ticket is sent.
  jwks: ""
  sign_in: ""

# The names of nodes that were lost or stolen. No other node connects with them. Give the replacement a new name.
revoked: []

# An existing etcd cluster to use instead of the one that the controllers embed. Give Kestrel a cluster of its own:
# the leader compacts its history every few seconds. Other endpoints or another prefix take a stop of the whole venue.
etcd:
  endpoints: [] # such as https://etcd-1.hall.example:2379; none means the embedded store
  prefix: /kestrel/
  ca: "" # PEM files on the controllers' machines, for TLS and for a client certificate
  cert: ""
  key: ""

# Controllers dial it on the fourth machine that witnesses drains, if controllers and origins have only three: an encoder's, or else an edge's.
# A controller with no `peer` listens on it too.
witness_port: 7400

# Serves Go's profiles under /debug/pprof/ on every `ops` port. A reload applies a change.
profiling: false

# How much of each link's payload a plan may grant. Start-ups and rescues need none kept back, since they go first.
book_percent: 100

# What edges use towards phones, by the kernel's name for it. BBR keeps its rate when a radio loses packets, and Cubic
# does not. An edge whose kernel does not offer it says so at its start, and uses the machine's default.
congestion_control: bbr

# How edges mark their packets to phones: a class such as af41 or cs4, or its number. Access points send af41 in Wi-Fi's
# video class, ahead of downloads. cs0 leaves packets unmarked.
dscp: af41

# end of venue
