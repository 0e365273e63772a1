# `make help` lists the targets. Each installs what it lacks, as root or through sudo.

export PATH := $(PATH):/usr/sbin:/sbin:/usr/local/go/bin

FUZZTIME ?= 5m
FUZZ ?= .
ONLY ?= .
RUN ?=
SEEDS ?= 1 20
FIRST ?= 1
NIGHTS ?= 200
EVENING ?= random-faults
PLAYERS ?= .
SEED ?= 1
RUNS ?= disks five random-7104 random-7105 fences outage long-faults lossy-faults restless nights page
# The newest release in the changelog, and then the commit. A release gives its own: make dist VERSION=1.2.3
VERSION ?= $(shell sed -n 's/^## v\([0-9.]*\).*/\1/p' CHANGELOG.md | head -1)$(shell TZ=UTC git log -1 --date=format-local:%Y%m%d%H%M --format=+%cd.%h 2>/dev/null)
# The releases from which test-install upgrades, and their commits.
RELEASED = 0.4.0:f23da6c 0.5.3:a861d372

PLAYER_MODULES = lab/demo/testdata/players/node_modules

.PHONY: supply bugs delay desk dist test-install faults restart throughput promises page players bench hostile netem seeds simulate build up test test-full test-all lint fuzz web deps help

build: ## Build bin/kestrel and bin/kestrel-lab
	@tools/install go
	go build -o bin/ ./cmd/...

dist: bin/nfpm package ## Build the program and its Debian package for amd64 and arm64, and the npm package, into dist/
	tools/dist dist '$(VERSION)' amd64 arm64

.PHONY: package
package: web/node_modules ## Build the player's npm package, into dist/
	node web/package/pack.mjs dist '$(VERSION)'

up: build ## Start a small hall to watch and to break; SOURCE=FILE|URL plays your own video, and LISTEN=:8080 lets phones in
	@tools/install ffmpeg
	@bin/kestrel-lab up $(if $(SOURCE),--source '$(SOURCE)') $(if $(LISTEN),--listen '$(LISTEN)')

SUITE = go run ./lab/suite -only '$(ONLY)' -run '$(RUN)' -logs runs/$@

test: deps ## Run the linters and the quick tests, which need no idle cores; ONLY picks packages and RUN picks tests
	$(SUITE) -tier quick

test-full: deps ## Run the other tests: long simulations, and real nodes on real clocks, which need an idle machine
	$(SUITE) -tier full

test-all: deps ## Run both tiers side by side, as CI does
	$(SUITE) -tier all

bugs: deps $(PLAYER_MODULES) ## Run the test of every open bug with its mark turned off, and print how each fails
	@tools/install Xvfb vlc WebKitWebDriver gst-play-1.0
	$(SUITE) -tier bugs

simulate: ## Run the simulation on thousands of seeds, and check that it fails when a rule is taken out
	@tools/install go
	go test ./lab/sim ./lab/sim/origins ./lab/sim/registers -v -timeout 30m -seeds 5000 -mutants

faults: deps ## Run the slow tests of real processes, and 500 rounds of random faults on three controllers and on five
	go test -race ./lab/demo -count=1 -run CertificatesRunOut -slow
	go test ./internal/controller ./internal/core/phone ./lab/attack ./lab/sim/service -count=1 -timeout 30m -slow
	go test ./internal/controller -count=1 -timeout 0 -run ^TestRandomFaults -halls 20 -rounds 25 -parallel $$(( 2 * $$(nproc) ))
	go test ./internal/controller -count=1 -timeout 0 -run ^TestDrainsHold -halls 20 -rounds 25 -parallel $$(nproc)

seeds: build deps ## Drill EVENING, a small hall amid random faults, from the first of SEEDS to the last; or try random-night
	tools/seeds bin/kestrel-lab $(EVENING) runs/seeds $(SEEDS) $$(( ($$(nproc) + 3) / 4 ))

.PHONY: random
random: deps ## Use the phone, the Go client and the page at random amid faults, from SEED on; takes about 11 minutes
	go test ./internal/core/phone -count=1 -run RandomUse -random-first $(SEED) -random-seeds 1000
	go test -race ./lab/attack -count=1 -run RandomCalls -random
	go test ./lab/demo -count=1 -timeout 30m -run 'RandomUse|PageAmidFaults' -page-faults -random-for 5m -random-seed $(SEED)

.PHONY: sweep
sweep: build ## Simulate NIGHTS wild evenings from the seed FIRST on, and list the ten worst
	bin/kestrel-lab sweep --first $(FIRST) --count $(NIGHTS)

promises: build deps bin/promtool ## Record clients amid faults drawn from SEED, and hold the records against the promises; RUNS=full takes about 25 cores
	tools/promises bin/kestrel-lab runs/promises $(SEED) $(RUNS)

page: deps ## Work the fan page's controls in Chromium, before two cameras that film one clock; screenshots go to runs/page
	go test ./lab/demo -count=1 -v -run TheControls -shots '$(CURDIR)/runs/page'

delay: deps ## Read a clock off the picture in Chromium: a tap's wait, and the delay of the page, of hls.js on the gateway and of ten screens; takes 4 idle cores
	cd lab/fans && go test -run '^$$' -bench 'Delay|TenScreens' -benchtime 12x -timeout 0

desk: deps ## Mark and cut a replay in the console while a fan watches, in Chromium; then time that with six cameras
	go test ./lab/demo -count=1 -v -run TheDesk -desk -bench CutToScreen -benchtime 7x

bench: build ## Play match night on three edges, in the largest hall that this machine keeps up with, or with SEATS=N; BASELINE=1 plays nginx
	@$(if $(BASELINE),tools/install nginx)
	bin/kestrel-lab bench --out runs/match-night$(if $(BASELINE),-baseline --baseline) $(if $(SEATS),--seats $(SEATS))

hostile: build ## Play a full house with and without 5% hostile phones, in the largest hall that fits this machine or with SEATS, and compare the honest fans
	bin/kestrel-lab hostile --out runs/hostile-phones $(if $(SEATS),--seats $(SEATS))

supply: build ## Drill 60 links whose origins stop or sag on narrow wires, also while a relaying link fails
	bin/kestrel-lab supply --out runs/supply

.PHONY: squeeze
squeeze: build ## Play a goal while edges or origins are short of processor time or bandwidth; CURVE=100,70,50,30 plots those shares. Needs root and four idle cores
	bin/kestrel-lab squeeze --out runs/squeeze --only '$(ONLY)' --seed $(SEED) $(if $(CURVE),--curve $(CURVE))

restart: build ## Restart every node in turn under 900 fans at real rates, and fail on any stall
	@mkdir -p runs
	bin/kestrel-lab scenario full-house --seats 900 --links 6 --edges 3 --duration 60 --out runs/restart.json.gz
	bin/kestrel-lab drill runs/restart.json.gz --out runs/restart --restart-from 15
	bin/kestrel-lab check runs/restart | grep -x 'stall_max_s *0'

test-install: bin/nfpm ## Install, change and upgrade a venue of containers with the playbook while fans watch; RUN picks tests. Needs root
	@tools/install ansible-playbook systemd-nspawn mmdebstrap ssh ip
	for version in 1.0.0 1.1.0; do tools/dist bin/test-install/dist $$version $$(dpkg --print-architecture) || exit; done
	for release in $(RELEASED); do ( source=bin/test-install/released && rm -rf $$source && mkdir $$source && git archive $${release#*:} | tar -xC $$source && \
		cd $$source && ln -s ../.. bin && tools/dist ../dist $${release%:*} $$(dpkg --print-architecture) && rm -r "$$PWD" ) || exit; done
	go test -c -o bin/test-install/install.test ./lab/install
	$$([ $$(id -u) = 0 ] || echo sudo) tools/test-install -test.run '$(RUN)'

.PHONY: rush
rush: ## Have 9,000 fans scan the QR code within 30 s, half of them behind one router; takes about 12 cores
	cd lab/fans && go test -run '^$$' -bench RushAtTheDoors -benchtime 1x

.PHONY: mobile
mobile: build ## Compile viewer/mobile for Android and iOS, test the client as 32-bit code, and play through its Java binding
	@tools/install go gcc ffmpeg javac
	tools/mobile
	GOARCH=386 go test ./viewer ./internal/gateway ./internal/core/media ./internal/core/phone/...
	test "$$(go run ./lab/vectors | sha256sum)" = "$$(GOARCH=386 go run ./lab/vectors | sha256sum)"
	KESTREL_BIN=$(CURDIR)/bin/kestrel GOARCH=386 go test ./lab/fans -run TestAnAppWalksIn
	cd lab/fans && go test -run TestTheJavaBinding -java $(CURDIR)/bin/mobile

players: deps $(PLAYER_MODULES) ## Have hls.js, Shaka, ffmpeg, mpv, VLC, GStreamer, Firefox and WebKitGTK, or those that match PLAYERS, play on full links; takes 6 cores
	@tools/install go node npm ffmpeg chromium Xvfb mpv vlc gst-play-1.0 firefox-esr WebKitWebDriver
	@mkdir -p runs/players
	cd lab/demo && go test -v -run 'TestPlayers|Test(WebKitGTK|VLC|Shaka)' -players '$(PLAYERS)' -player-logs $(CURDIR)/runs/players

throughput: build ## Find the most that one edge serves on 1, 2, 4 and 8 cores, beside nginx; then time handshakes, pages and stock HLS
	@tools/install nginx ffmpeg
	bin/kestrel-lab throughput --out runs/throughput
	go test ./lab/fans -run '^$$' -bench AnEdge -benchtime 1x

netem: ## Test delay and loss on a kernel that has netem, under qemu
	@tools/install go cpio qemu-system-x86_64
	tools/netem

.PHONY: hwsim
hwsim: ## Have a phone play through roams between real hostapds, which the locator hears of from each source, under qemu
	@tools/install go cpio qemu-system-x86_64
	tools/hwsim

lint: deps bin/golangci-lint bin/promtool ## Run the linters
	bin/golangci-lint run
	GOARCH=386 go vet ./viewer/... ./lab/fans ./lab/vectors # which make mobile runs
	bin/promtool check config deploy/prometheus/prometheus.yml
	bin/promtool test rules deploy/prometheus/alerts_test.yml

fuzz: ## Run each fuzz target that matches FUZZ for FUZZTIME
	@tools/install go
	tools/fuzz '$(FUZZTIME)' '$(FUZZ)'

web: web/node_modules ## Rebuild web/dist, which is committed
	cd web && npm run build

help: ## List the targets
	@sed -n 's/^\([a-z-]*\):.*## /\1\t/p' Makefile | expand -t 14

deps: web/node_modules
	@tools/install go gcc ffmpeg chromium certutil strace openssl curl

# The linter and the packager have modules of their own, so that their dependencies stay out of the product's.
bin/golangci-lint: tools/go.mod | deps
	go build -C tools -buildvcs=false -ldflags=-w -o ../$@ github.com/golangci/golangci-lint/v2/cmd/golangci-lint

bin/nfpm: tools/nfpm/go.mod
	@tools/install go
	go build -C tools/nfpm -buildvcs=false -ldflags=-w -o ../../$@ github.com/goreleaser/nfpm/v2/cmd/nfpm

bin/promtool:
	tools/promtool

web/node_modules $(PLAYER_MODULES): %/node_modules: %/package-lock.json
	@tools/install node npm
	cd $* && npm ci --no-audit --no-fund
	@touch $@
