package store

import (
	"context"
	"crypto/rand"
	"errors"
	"maps"
	"net/http"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/client/pkg/v3/types"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/config"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/etcdhttp"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3client"
	"go.etcd.io/etcd/server/v3/features"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"

	"github.com/kestrel-fabric/kestrel/internal/sleep"
)

const (
	// An election comes after one to two times electionTicks. Short ticks give many possible times, so split votes are rare.
	tickMs, electionTicks = 10, 20
	// peerSilence is how long a connection between replicas may carry nothing before it is dialled again.
	peerSilence = 1500 * time.Millisecond
)

// etcd has these only as variables. Before 3.7.5 it ignored the first two, and a cut outlasted itself by seconds.
func init() {
	rafthttp.ConnReadTimeout, rafthttp.ConnWriteTimeout = peerSilence, peerSilence
	wal.SegmentSizeBytes = 8 << 20 // so that reading the end of a log is quick
}

var errStopped = errors.New("the store's replica has stopped")

func peerURL(address string) string { return "https://" + address }

// member is one life of the embedded etcd server.
type member struct {
	server  *etcdserver.EtcdServer
	client  *clientv3.Client
	handler http.Handler
	muted   atomic.Pointer[map[string]string]
	cut     []types.ID

	calls   sync.RWMutex // held shared by every call, since etcd must not be called once it has stopped
	stopped bool
}

func (r *replica) config() (config.ServerConfig, error) {
	logger := zap.New(zapcore.NewCore(zapcore.NewJSONEncoder(zap.NewProductionEncoderConfig()), os.Stderr, zap.ErrorLevel)).Named("etcd")
	cert, key, ca, err := r.peers.Keys.StoreFiles(r.disk.keysDir())
	return config.ServerConfig{
		Name:        r.name,
		DataDir:     r.disk.etcdDir(),
		PeerURLs:    types.MustNewURLs([]string{peerURL(r.address)}),
		PeerTLSInfo: transport.TLSInfo{CertFile: cert, KeyFile: key, TrustedCAFile: ca},
		Logger:      logger,

		TickMs:           tickMs,
		ElectionTicks:    electionTicks,
		PreVote:          true,
		BootstrapTimeout: askTime,
		// StrictReconfigCheck stays off. It would make a replica wait 5 s to rejoin, and has nothing to guard: the only
		// member ever removed is the one that asks, which is not running, and it is added as a learner.
		MaxLearners: len(r.peers.Names()),

		SnapshotCount:          100,
		SnapshotCatchUpEntries: 40,
		MaxSnapFiles:           2,
		MaxWALFiles:            2,
		MaxTxnOps:              16,
		MaxRequestBytes:        2 * partBytes,
		BackendFreelistType:    "hashmap",

		WarningApplyDuration:        time.Minute,
		WarningUnaryRequestDuration: time.Minute,
		BcryptCost:                  10,
		V2Deprecation:               config.V2DeprDefault,
		ServerFeatureGate:           features.NewDefaultServerFeatureGate(r.name, logger),
	}, err
}

// startMember starts etcd, which has no word with the muted replicas (URLs by name) until unmute.
func startMember(config config.ServerConfig, muted map[string]string) (*member, error) {
	server, err := etcdserver.NewServer(config)
	if err != nil {
		return nil, err
	}
	m := &member{server: server, handler: etcdhttp.NewPeerHandler(config.Logger, server)}
	m.muted.Store(&muted)
	for _, peer := range server.Cluster().Members() {
		if slices.Contains(slices.Collect(maps.Values(muted)), peer.PeerURLs[0]) {
			server.CutPeer(peer.ID)
			m.cut = append(m.cut, peer.ID)
		}
	}
	server.Start()
	m.client = v3client.New(server)
	return m, nil
}

// hears is the other half of muting. A replica that has rejoined since this disk was written has an ID that the
// member does not know and so cannot cut, and etcd would answer its call for votes.
func (m *member) hears(name string) bool { return (*m.muted.Load())[name] == "" }

func (m *member) unmute() {
	m.muted.Store(new(map[string]string))
	for _, id := range m.cut {
		if m.server.IsMemberExist(id) { // mending a peer that is not cut makes etcd hang when it stops
			m.server.MendPeer(id)
		}
	}
}

func (m *member) stop() {
	m.calls.Lock()
	m.stopped = true
	m.calls.Unlock()
	m.client.Close()
	m.server.HardStop()
}

func (m *member) led() bool   { return m.server.Lead() != 0 }
func (m *member) leads() bool { return m.server.Leader() == m.server.MemberID() }

// use ends f's context when Raft has a new leader, since whatever was sent to the old one will never be answered.
func (m *member) use(ctx context.Context, f func(context.Context) error) error {
	m.calls.RLock()
	defer m.calls.RUnlock()
	select {
	case <-m.server.StoppingNotify():
		return errStopped
	default:
		if m.stopped {
			return errStopped
		}
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	changed := m.server.LeaderChangedNotify()
	go func() {
		select {
		case <-changed:
			cancel()
		case <-ctx.Done():
		}
	}()
	return f(ctx)
}

// catchUp returns once the member has applied all that was committed when the call began, and is a voter.
func (m *member) catchUp(ctx context.Context) error {
	for {
		attempt, cancel := context.WithTimeout(ctx, time.Second)
		err := m.use(attempt, m.readAndPromote)
		cancel()
		if err == nil || errors.Is(err, errStopped) || !sleep.For(ctx, 2*tickMs*time.Millisecond) {
			return err
		}
	}
}

// confirm returns once a majority has answered, and the member has applied all that they had committed.
func (m *member) confirm(ctx context.Context) error {
	_, err := m.client.Get(ctx, embeddedPrefix+headName)
	return err
}

func (m *member) readAndPromote(ctx context.Context) error {
	if err := m.confirm(ctx); err != nil {
		return err
	}
	self := m.server.Cluster().Member(m.server.MemberID())
	if self == nil {
		return errors.New("the member is not in its own cluster")
	}
	if self.IsLearner {
		_, err := m.server.PromoteMember(ctx, uint64(self.ID))
		return err
	}
	return nil
}

// admit gives a replica a new identity as a learner, and returns the URLs of all members. The old identity goes, and
// with it every vote and acknowledgement that the replica may have forgotten.
func (m *member) admit(ctx context.Context, name, url string) ([]string, error) {
	// A leader that has just lost its majority does not know it yet. A removal left in its log would be committed with
	// the vote of the very replica that it removes, and leave too few voters running.
	if err := m.confirm(ctx); err != nil {
		return nil, err
	}
	for _, old := range m.server.Cluster().Members() {
		if old.Name == name || old.PeerURLs[0] == url {
			if _, err := m.server.RemoveMember(ctx, uint64(old.ID)); err != nil {
				return nil, err
			}
		}
	}
	now := time.Now()
	// etcd makes the ID from these, and never takes a removed one again, so it must not rest on the clock alone.
	members, err := m.server.AddMember(ctx, *membership.NewMemberAsLearner("", types.MustNewURLs([]string{url}), rand.Text(), &now))
	var urls []string
	for _, peer := range members {
		urls = append(urls, peer.PeerURLs[0])
	}
	return urls, err
}

// campaign asks Raft's leader to pass its lead to this member. The request leaves at once, and MoveLeader would only poll
// for the outcome, so it gets one tick.
func (m *member) campaign(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, tickMs*time.Millisecond)
	defer cancel()
	return m.server.MoveLeader(ctx, m.server.Lead(), uint64(m.server.MemberID()))
}

// yield passes Raft's lead, if this member has it, to the first voter that takes it.
func (m *member) yield(ctx context.Context) {
	self := m.server.MemberID()
	for _, peer := range m.server.Cluster().Members() {
		if peer.ID != self && !peer.IsLearner && m.leads() {
			ctx, cancel := context.WithTimeout(ctx, (electionTicks+2)*tickMs*time.Millisecond)
			_ = m.server.MoveLeader(ctx, uint64(self), uint64(peer.ID)) // at worst there is an election
			cancel()
		}
	}
}
