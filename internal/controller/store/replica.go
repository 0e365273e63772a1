package store

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"slices"
	"strconv"
	"sync"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/kestrel-fabric/kestrel/internal/controller/peer"
	"github.com/kestrel-fabric/kestrel/internal/core/controller/rejoin"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
	"github.com/kestrel-fabric/kestrel/internal/trust"
)

const (
	embeddedPrefix = "/kestrel/"

	askTime  = 500 * time.Millisecond
	askEvery = 100 * time.Millisecond
	// restAfterFailure keeps a replica with a bad disk from busying the others with changes of members.
	restAfterFailure = time.Second
	admitTime        = 2 * time.Second
	// A member that has not caught up in this time is stopped, and asks the others again. A learner has more to copy.
	resumeTime, rejoinTime = 3 * time.Second, 20 * time.Second

	standingPath = "/kestrel/standing"
	admitPath    = "/kestrel/admit"
)

var errNoRaftLeader = errors.New("the store has no leader: this replica does not reach a majority")

// notYet is a reason to ask the others again soon.
type notYet string

func (n notYet) Error() string { return string(n) }

// replica runs the embedded member as package rejoin decides, and answers for it only once it has caught up.
type replica struct {
	name, address string
	disk          disk
	peers         *peer.Peers
	witness       func() rejoin.Witness

	admitting sync.Mutex // Raft takes one change of members at a time

	mu      sync.Mutex // guards the rest
	member  *member    // nil while none is running
	cluster string     // set while the member may vote
	why     error      // nil once the member has caught up
}

// Embedded runs one replica in this process, on the disk at dataDir. It adds its handlers to peers.
func Embedded(dataDir string, peers *peer.Peers, witness func() rejoin.Witness) *Store {
	r := &replica{
		name: peers.Self(), address: peers.Address(peers.Self()), disk: disk(dataDir), peers: peers, witness: witness,
		why: errors.New("asking the other replicas where they stand"),
	}
	peer.Handle(peers, standingPath, func(context.Context, string) (rejoin.Standing, error) { return r.standing() })
	peer.Handle(peers, admitPath, r.admit)
	peers.Mux.HandleFunc("/", r.serveRaft)
	return newStore(r, embeddedPrefix)
}

func (r *replica) run(ctx context.Context) error {
	lock, err := r.disk.lock()
	if err != nil {
		return err
	}
	defer lock.Close()
	for {
		err, rest := r.takePart(ctx), restAfterFailure
		if ctx.Err() != nil {
			return nil
		}
		if _, ok := errors.AsType[notYet](err); ok {
			rest = askEvery
		}
		r.waitFor(err)
		sleep.For(ctx, rest)
	}
}

// takePart asks the others where they stand and, if that lets a member start, runs it until it stops. Its error says why none runs.
func (r *replica) takePart(ctx context.Context) error {
	self, err := r.standing()
	if err = cmp.Or(ctx.Err(), err); err != nil {
		return err
	}
	present := append(peer.AskAll[rejoin.Standing](ctx, r.peers, standingPath, askTime), self)
	slices.SortFunc(present, func(a, b rejoin.Standing) int { return cmp.Compare(a.Name, b.Name) })
	switch d := rejoin.Decide(self, r.peers.Names(), present, r.witness()); d.Action {
	case rejoin.Found:
		return r.found(ctx, cmp.Or(d.Cluster, rand.Text()))
	case rejoin.Resume:
		return r.resume(ctx, self.Log.Cluster, d.Trusted)
	case rejoin.Rejoin:
		return r.rejoin(ctx, d.Through)
	default:
		return notYet(d.Why)
	}
}

func (r *replica) found(ctx context.Context, cluster string) error {
	r.waitFor(errors.New("founding the cluster"))
	config, err := r.config()
	if err != nil {
		return err
	}
	config.NewCluster, config.InitialClusterToken, config.InitialPeerURLsMap = true, cluster, types.URLsMap{}
	for _, name := range r.peers.Names() {
		config.InitialPeerURLsMap[name] = types.MustNewURLs([]string{peerURL(r.peers.Address(name))})
	}
	if err := errors.Join(r.disk.wipe(), os.Mkdir(r.disk.etcdDir(), 0o700), r.disk.takeSeat(cluster)); err != nil {
		return err
	}
	m, err := startMember(config, nil)
	if err != nil {
		return err
	}
	return r.serve(ctx, m, cluster, false)
}

func (r *replica) resume(ctx context.Context, cluster string, trusted []string) error {
	r.waitFor(errors.New("resuming from the disk, and waiting for the holder of the best log to be elected"))
	muted := map[string]string{}
	for _, name := range r.peers.Names() {
		if len(trusted) > 0 && !slices.Contains(trusted, name) {
			muted[name] = peerURL(r.peers.Address(name))
		}
	}
	config, err := r.config()
	if err != nil {
		return err
	}
	m, err := startMember(config, muted)
	if err != nil {
		return err
	}
	return r.serve(ctx, m, cluster, false)
}

// admission is the Raft leader's answer to a replica that asks to rejoin.
type admission struct {
	Cluster string
	Members []string
}

func (r *replica) rejoin(ctx context.Context, through string) error {
	r.waitFor(fmt.Errorf("rejoining as a learner through %s, and catching up", through))
	admitted, err := peer.Ask[admission](ctx, r.peers, through, admitPath, 2*admitTime)
	if err != nil {
		return notYet(fmt.Sprintf("asking %s to rejoin: %v", through, err))
	}
	config, err := r.config()
	if err != nil {
		return err
	}
	config.InitialPeerURLsMap = types.URLsMap{}
	for i, url := range admitted.Members {
		name := "#" + strconv.Itoa(i) // etcd goes by the URLs, and only needs to find its own name
		if url == peerURL(r.address) {
			name = r.name
		}
		if config.InitialPeerURLsMap[name], err = types.NewURLs([]string{url}); err != nil {
			return err
		}
	}
	// etcd asks any one member for the list again, which may not have heard of the change yet.
	for tries := 1; ; tries++ {
		if err := r.disk.wipe(); err != nil {
			return err
		}
		m, err := startMember(config, nil)
		if err == nil {
			return r.serve(ctx, m, admitted.Cluster, true)
		}
		if tries == 10 || !sleep.For(ctx, 30*time.Millisecond) {
			return err
		}
	}
}

func (r *replica) admit(ctx context.Context, name string) (admitted admission, err error) {
	r.admitting.Lock()
	defer r.admitting.Unlock()
	m, cluster := r.voter()
	if m == nil || !m.leads() {
		return admission{}, errors.New("this replica does not lead the store")
	}
	address := r.peers.Address(name)
	if address == "" || name == r.name {
		return admission{}, fmt.Errorf("%s's venue file does not list another controller named %s", r.name, name)
	}
	ctx, cancel := context.WithTimeout(ctx, admitTime)
	defer cancel()
	admitted.Cluster = cluster
	err = m.use(ctx, func(ctx context.Context) (err error) {
		admitted.Members, err = m.admit(ctx, name, peerURL(address))
		return err
	})
	return admitted, err
}

// serve lets a member that has started catch up, and then answer, until it stops.
func (r *replica) serve(ctx context.Context, m *member, cluster string, learner bool) error {
	defer m.stop()
	defer r.set(func() { r.member, r.cluster, r.why = nil, "", cmp.Or(r.why, errStopped) })
	limit := rejoinTime
	r.set(func() {
		if r.member = m; !learner {
			r.cluster, limit = cluster, resumeTime
		}
	})
	catching, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	if err := m.catchUp(catching); errors.Is(err, errStopped) {
		return errors.New("the cluster has replaced this disk's member, so it can rejoin only when a majority is running without it")
	} else if err != nil {
		return notYet("the replica did not catch up: " + err.Error())
	}
	m.unmute()
	if err := errors.Join(r.disk.takeSeat(cluster), r.disk.removeMark()); err != nil {
		return err
	}
	r.set(func() { r.cluster, r.why = cluster, nil })
	slog.Info("the store's replica has caught up")
	select {
	case <-ctx.Done():
		m.yield(context.WithoutCancel(ctx))
	case <-m.server.StoppingNotify():
	}
	return errStopped
}

func (r *replica) set(change func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	change()
}

func (r *replica) waitFor(why error) {
	r.set(func() {
		if r.why == nil || r.why.Error() != why.Error() {
			slog.Info("the store's replica waits", "why", why.Error())
		}
		r.why = why
	})
}

// voter is the member, if it is running and may vote.
func (r *replica) voter() (*member, string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.cluster == "" {
		return nil, ""
	}
	return r.member, r.cluster
}

// caughtUp is the member, if it may answer.
func (r *replica) caughtUp() (*member, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.member, r.why
}

func (r *replica) standing() (rejoin.Standing, error) {
	s := rejoin.Standing{Name: r.name, Mark: r.disk.mark()}
	m, _ := r.voter()
	if m != nil && m.led() {
		s.Led, s.Leads = true, m.leads()
		return s, nil
	}
	log, err := r.disk.log()
	if err != nil && m != nil {
		return s, err
	} else if err != nil { // a damaged disk is an empty one
		slog.Error("cannot read the store's log", "error", err)
	}
	s.Log = log
	return s, nil
}

func (r *replica) serveRaft(w http.ResponseWriter, request *http.Request) {
	m, _ := r.caughtUp()
	if from, err := trust.PeerOf(*request.TLS); err != nil || m == nil || !m.hears(from.Name) {
		http.Error(w, "this replica is not listening yet", http.StatusServiceUnavailable)
		return
	}
	m.handler.ServeHTTP(w, request)
}

func (r *replica) call(ctx context.Context, f func(context.Context, clientv3.KV) error) error {
	m, err := r.caughtUp()
	if err != nil {
		return err
	}
	return m.use(ctx, func(ctx context.Context) error { return f(ctx, m.client) })
}

func (r *replica) waiting() error {
	m, err := r.caughtUp()
	if err == nil && !m.led() {
		return errNoRaftLeader
	}
	return err
}

func (r *replica) wonTerm() uint64 {
	if m, err := r.caughtUp(); err == nil && m.leads() {
		return m.server.Term()
	}
	return 0
}

func (r *replica) campaign(ctx context.Context) {
	if m, err := r.caughtUp(); err == nil {
		_ = m.use(ctx, m.campaign) // the next plan brings another try
	}
}

func (r *replica) yield(ctx context.Context) {
	if m, err := r.caughtUp(); err == nil {
		m.yield(ctx)
	}
}
