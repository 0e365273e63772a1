package store

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"reflect"
	"sync"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/client/pkg/v3/types"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/config"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/etcdhttp"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3client"
	"go.etcd.io/etcd/server/v3/etcdserver/cindex"
	"go.etcd.io/etcd/server/v3/features"
	"go.etcd.io/etcd/server/v3/storage"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/raft/v3"
	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"

	"github.com/kestrel-fabric/kestrel/internal/core/controller/rejoin"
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

// heldPrefix and a controller's name are the key at which its replica says how much its disk holds (see rejoin.Log).
const heldPrefix = embeddedPrefix + "held/"

func formatHeld(p rejoin.Position) string { return fmt.Sprint(p.Term, p.Index) }

// parseHeld is zero, which proves nothing, for a malformed value.
func parseHeld(value []byte) (p rejoin.Position) {
	if _, err := fmt.Sscan(string(value), &p.Term, &p.Index); err != nil {
		return rejoin.Position{}
	}
	return p
}

// nothing takes an entry in the log like any write, but adds no revision to the database.
var nothing = clientv3.OpDelete(embeddedPrefix + "nothing")

// member is one life of the embedded etcd server.
type member struct {
	server  *etcdserver.EtcdServer
	client  *clientv3.Client
	handler http.Handler
	sums    *summingIndexer
	fence   *fence
	// cluster has the addresses that transport was given at the start.
	cluster   cluster
	transport rafthttp.Transporter
	// checkedHead is the Head as of the last checkIn, which alone uses it, and nil before the first.
	checkedHead *string

	calls    sync.RWMutex // held shared by every call, since etcd must not be called once it has stopped
	stopped  bool
	stopping chan struct{} // closed to end the calls that are under way
}

func (r *replica) config() (config.ServerConfig, error) {
	logger := zap.New(zapcore.NewCore(zapcore.NewJSONEncoder(zap.NewProductionEncoderConfig()), os.Stderr, zap.ErrorLevel)).Named("etcd")
	cert, key, ca, err := r.peers.Keys.StoreFiles(r.disk.keysDir())
	return config.ServerConfig{
		Name:        r.cluster.self,
		DataDir:     r.disk.etcdDir(),
		PeerURLs:    types.MustNewURLs([]string{r.cluster.urls[r.cluster.self]}),
		PeerTLSInfo: transport.TLSInfo{CertFile: cert, KeyFile: key, TrustedCAFile: ca},
		Logger:      logger,

		TickMs:        tickMs,
		ElectionTicks: electionTicks,
		PreVote:       true,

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
		ServerFeatureGate:           features.NewDefaultServerFeatureGate(r.cluster.self, logger),
	}, err
}

func startMember(config config.ServerConfig, c cluster, p *proof) (*member, error) {
	server, err := etcdserver.NewServer(config)
	if err != nil {
		return nil, err
	}
	log := private[storage.Storage](server, "r", "storage")
	*log = &notedLog{Storage: *log, proof: p}
	out := private[rafthttp.Transporter](server, "r", "transport")
	*out = guardedTransport{Transporter: *out, proof: p}
	in := private[raft.Node](server, "r", "Node")
	fence := &fence{Node: *in, proof: p}
	fence.inTouch.Store(new(readClocks()))
	*in = fence

	database := server.Backend().BatchTx()
	database.LockOutsideApply()
	indexer := private[cindex.ConsistentIndexer](server, "beHooks", "indexer")
	sums := &summingIndexer{ConsistentIndexer: *indexer, altered: make(chan struct{})}
	*indexer = sums
	database.Unlock()

	server.Start()
	return &member{
		server: server, sums: sums, fence: fence, cluster: c, transport: *out, stopping: make(chan struct{}),
		client: v3client.New(server), handler: etcdhttp.NewPeerHandler(config.Logger, server),
	}, nil
}

// private is a field that etcd does not export. It has no other way to learn of a write between the disk and the acknowledgement.
// A version of etcd that has moved the field panics here, in every test.
func private[T any](server *etcdserver.EtcdServer, path ...string) *T {
	field := reflect.ValueOf(server)
	for _, name := range path {
		field = reflect.Indirect(field).FieldByName(name)
	}
	return reflect.NewAt(field.Type(), field.Addr().UnsafePointer()).Interface().(*T)
}

func (m *member) stop() {
	close(m.stopping)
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
		if m.stopped || m.fence.fenced.Load() {
			return errStopped
		}
	}
	if !m.sums.sound() {
		return fmt.Errorf("%w: %w", errStopped, errAltered)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	changed := m.server.LeaderChangedNotify()
	go func() {
		select {
		case <-changed:
			cancel()
		case <-m.stopping:
			cancel()
		case <-ctx.Done():
		}
	}()
	return f(ctx)
}

// applied is a committed entry in the member's log, or a position before one. The term is read first, since both only rise.
func (m *member) applied() rejoin.Position {
	term := m.server.Term()
	return rejoin.Position{Term: term, Index: m.server.AppliedIndex()}
}

// commit returns once the member has applied a write, and so all that was committed when the call began. The position is
// at or after that write. It gives up as soon as the member has no leader.
func (m *member) commit(ctx context.Context, write clientv3.Op) (at rejoin.Position, err error) {
	if !m.led() {
		return rejoin.Position{}, errNoRaftLeader
	}
	ctx, cancel := context.WithTimeout(ctx, writeTime)
	defer cancel()
	go func() {
		for sleep.For(ctx, tickMs*time.Millisecond) {
			if !m.led() {
				cancel()
			}
		}
	}()
	err = m.use(ctx, func(ctx context.Context) error {
		if _, err := m.client.Do(ctx, write); err != nil {
			return err
		}
		// etcd answers a write before it counts it as applied. A read waits for that.
		_, err := m.client.Get(ctx, embeddedPrefix+headName)
		return err
	})
	return m.applied(), err
}

// checkIn commits an entry, and tries for writeTime. The first, and any after the Head has moved, tells every log how much
// this disk holds. That is never too much: Raft syncs the entries that it has handed over before it sends any later proposal.
func (m *member) checkIn(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, writeTime)
	defer cancel()
	for {
		head, err := m.head(ctx)
		write := nothing // nobody compacts the database while nobody plans
		if m.checkedHead == nil || head != *m.checkedHead {
			write = clientv3.OpPut(heldPrefix+m.server.Cfg.Name, formatHeld(m.applied()))
		}
		if err == nil {
			_, err = m.commit(ctx, write)
		}
		if err == nil {
			m.checkedHead = &head
		}
		if err == nil || errors.Is(err, errStopped) || !sleep.For(ctx, 2*tickMs*time.Millisecond) {
			return err
		}
	}
}

// head is the Head's bytes, as far as this member knows.
func (m *member) head(ctx context.Context) (head string, err error) {
	err = m.use(ctx, func(ctx context.Context) error {
		answer, err := m.client.Get(ctx, embeddedPrefix+headName, clientv3.WithSerializable())
		if err == nil && len(answer.Kvs) > 0 {
			head = string(answer.Kvs[0].Value)
		}
		return err
	})
	return head, err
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
		if peer.ID != self && m.leads() {
			ctx, cancel := context.WithTimeout(ctx, (electionTicks+2)*tickMs*time.Millisecond)
			_ = m.server.MoveLeader(ctx, uint64(self), uint64(peer.ID)) // at worst there is an election
			cancel()
		}
	}
}
