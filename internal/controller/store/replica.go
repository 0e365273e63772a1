package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/kestrel-fabric/kestrel/internal/controller/peer"
	"github.com/kestrel-fabric/kestrel/internal/core/controller/rejoin"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
)

const (
	embeddedPrefix = "/kestrel/"

	askTime  = 500 * time.Millisecond
	askEvery = 100 * time.Millisecond
	// restAfterFailure keeps a replica with a bad disk from busying the others with copies.
	restAfterFailure = time.Second
	// writeTime is how long a member may take to commit an entry of its own.
	writeTime = 2 * time.Second
	// A member that has failed at that mostFailures times in a row is stopped, and comes back as after a restart. Its
	// controller can then say what is missing, and a log that Raft cannot mend is replaced.
	mostFailures = 4
	// patience is how long that takes. A disk that hangs fails nothing, and only holds its callers. So a replica is neither ready nor
	// led once it has committed nothing for this long, and counts as absent once it has not even failed.
	patience = mostFailures * writeTime

	surveyPath = "/kestrel/survey"
	commitPath = "/kestrel/commit"
	imagePath  = "/kestrel/image"
)

var (
	errNoRaftLeader = errors.New("the store has no leader: this replica does not reach a majority of the controllers")
	errReading      = errors.New("this replica is reading its disk")
	errCatchingUp   = errors.New("the store's replica is catching up, or waits for an election")
	errStuck        = fmt.Errorf("the store's replica has committed nothing for %v: its disk hangs, or it has lost the other controllers", patience)
)

// Waiting is why a replica does not start yet. It soon asks the others again.
type Waiting struct {
	Why string
	// Missing is the controllers that it needs an answer from, if that is why.
	Missing []string
}

func (w Waiting) Error() string { return w.Why }

// Controller is what a replica needs of the controller that it is a part of.
type Controller interface {
	// Links is their word on which plans have been acknowledged.
	Links() rejoin.Links
	// Testimony asks the witnesses the same, for as long as ctx lasts.
	Testimony(ctx context.Context) rejoin.Testimony
	// NoteLoss tells the operators that acknowledged plans may have been lost.
	NoteLoss(why string)
}

// replica runs the embedded member as package rejoin decides, and answers for it only once it has caught up.
type replica struct {
	disk       disk
	peers      *peer.Peers
	controller Controller
	cluster    cluster // as the venue file had it when the process started
	started    time.Time
	proof      *proof // set by run before it closes opened
	opened     chan struct{}
	// suspected is the last decision's Loss. Answers come at different times, so a replica that has caught up since its own
	// can look old in another's. A loss therefore counts only if two surveys in a row show it.
	suspected string
	// telling is as in rejoin.Survey, and surveyed is when the last survey began.
	telling  time.Duration
	surveyed time.Time
	readAt   time.Time // when the disk was last read

	stopped sync.Mutex // held to read the disk while no member runs, and to replace it and start one

	mu     sync.Mutex  // guards the rest
	member *member     // nil while none is running
	onDisk *rejoin.Log // nil while a member is running, and until the disk has been read
	unread error       // why the last reading of the disk failed
	proven bool        // see rejoin.Replica
	why    error       // nil once the member has caught up
	// turned is when run last began a step, and checkedIn when the member started or last committed an entry of its own.
	turned, checkedIn time.Time
}

// Embedded runs one replica in this process, on the disk at dataDir. It adds its handlers to peers.
func Embedded(dataDir string, peers *peer.Peers, controller Controller) *Store {
	r := &replica{
		disk: disk(dataDir), peers: peers, controller: controller, cluster: cluster{self: peers.Self(), urls: map[string]string{}},
		opened: make(chan struct{}), started: time.Now(), turned: time.Now(), surveyed: time.Now(), why: errors.New("asking the other controllers what they hold"),
	}
	for _, name := range peers.Names() {
		r.cluster.urls[name] = peers.URL(name)
	}
	// Replicas that list other controllers find none of these paths, and so do not count each other.
	peer.HandleQuery(peers, r.path(surveyPath), r.answerSurvey)
	peer.Handle(peers, r.path(commitPath), r.commit)
	peer.HandleLarge(peers, r.path(imagePath), r.image)
	peers.Mux.HandleFunc("/", r.serveRaft)
	return newStore(r, embeddedPrefix)
}

func (r *replica) path(question string) string { return fmt.Sprintf("%s/%x", question, r.cluster.id()) }

func (r *replica) run(ctx context.Context) error {
	lock, err := r.disk.occupy()
	if err != nil {
		return err
	}
	defer lock.Close()
	// The cluster is a part of the identity, since a majority of other controllers proves nothing of this one's entries. No key is,
	// since any may be replaced.
	identity := func(name string) string { return fmt.Sprintln(r.cluster.id(), name, r.peers.URL(name)) }
	var fellows []string
	for _, name := range r.cluster.names() {
		fellows = append(fellows, identity(name))
	}
	r.proof = openProof(r.disk, r.cluster.self, identity(r.cluster.self), fellows...)
	defer r.proof.close()
	close(r.opened)
	var timekeeper sync.WaitGroup
	defer timekeeper.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	timekeeper.Go(func() { r.proof.keepTime(ctx) })
	timekeeper.Go(func() {
		r.peers.Follow(ctx, r.cluster.self, func(context.Context, string) { r.proof.rename(identity(r.cluster.self)) })
	})
	for {
		r.set(func() { r.turned = time.Now() })
		m, err := r.comeBack(ctx)
		if err == nil {
			err = r.serve(ctx, m)
		}
		if ctx.Err() != nil {
			return nil
		}
		if errors.Is(err, errRestored) {
			return err
		}
		r.waitFor(err)
		if _, soon := errors.AsType[Waiting](err); soon {
			sleep.For(ctx, askEvery)
		} else {
			_ = r.readDisk() // so that it can answer the others while it rests; comeBack reports a failure
			sleep.For(ctx, restAfterFailure)
		}
	}
}

// comeBack asks the others what they hold and, if that allows it, starts a member. Its error says why none runs.
func (r *replica) comeBack(ctx context.Context) (*member, error) {
	unread := r.readDisk()
	testimony := r.askWitnesses(ctx)
	others, faulty, err := r.survey(ctx)
	if err != nil {
		return nil, err
	}
	self, err := r.describe(ctx)
	if unread != nil && slices.ContainsFunc(others, func(o rejoin.Replica) bool { return o.Led }) { // a leader's log makes up for any disk
		noted := r.proof.read()
		self = rejoin.Replica{Name: r.cluster.self, Incarnations: noted.Incarnations, FirstStart: noted.Lineage == ""}
	} else if err != nil {
		return nil, err
	}
	survey := rejoin.Survey{
		Self: self.Name, Controllers: r.cluster.names(), Present: append(others, self), Faulty: faulty,
		Uptime: time.Since(r.started), Date: time.Now(), Telling: r.telling,
	}
	if survey.NeedsTestimony() {
		survey.Testimony = testimony()
	}
	d := rejoin.Decide(survey)
	confirmed := d.Loss == r.suspected
	if r.suspected = d.Loss; d.Action == rejoin.Wait {
		return nil, Waiting{d.Why, d.Missing}
	}
	if d.Loss != "" && !confirmed {
		return nil, Waiting{Why: "asking again, since it seems that " + d.Loss}
	}
	copied := blankImage()
	if len(d.From) > 0 {
		from := d.From[rand.IntN(len(d.From))] // so that one with a bad disk holds nobody up for long
		if copied, err = r.copyFrom(ctx, from, d); err != nil {
			return nil, Waiting{Why: fmt.Sprintf("copying the store from %s: %v", from, err)}
		}
		slog.Info("copied the store", "from", from, "led", d.Action == rejoin.Follow, "end", copied.Log.end(), "had", self.Log.End)
	}
	if d.Loss != "" { // before the evidence for it is overwritten
		r.controller.NoteLoss(d.Loss)
	}
	m, err := r.start(copied, d.Term, r.proof.nextLineage(self.Proven))
	if err == nil && d.Loss == "" {
		r.noteLeftBehind(self, m)
	}
	return m, err
}

// noteLeftBehind holds the log that the disk had against the one on which its member has started.
func (r *replica) noteLeftBehind(had rejoin.Replica, m *member) {
	taken, err := m.summary()
	if err != nil {
		slog.Warn("cannot check that the store still has this controller's plans", "error", err)
	} else if why := rejoin.LeftBehind(had, taken); why != "" {
		r.controller.NoteLoss(why)
	}
}

// askWitnesses starts to, so that those that are silent cost no more time than a controller that is.
func (r *replica) askWitnesses(ctx context.Context) func() rejoin.Testimony {
	testimony := sync.OnceValue(func() rejoin.Testimony {
		ctx, cancel := context.WithTimeout(ctx, askTime)
		defer cancel()
		return r.controller.Testimony(ctx)
	})
	go testimony()
	return testimony
}

// survey asks the others what they hold. The question tells them this replica's incarnation, and the answers tell it everyone's.
func (r *replica) survey(ctx context.Context) (others []rejoin.Replica, faulty map[string]string, err error) {
	r.telling += min(time.Since(r.surveyed), rejoin.BeatTime) // a process that stands still tells nobody
	r.surveyed = time.Now()
	query := url.Values{r.cluster.self: {fmt.Sprint(r.proof.read().Incarnations[r.cluster.self])}}
	others, faulty = peer.AskAll[rejoin.Replica](ctx, r.peers, r.path(surveyPath)+"?"+query.Encode(), askTime)
	var told rejoin.Incarnations
	for _, other := range others {
		told = told.Merged(other.Incarnations)
	}
	gaveWay, err := r.proof.giveWay(told)
	if gaveWay {
		slog.Warn("this controller has run since its note in shared memory was made, so that note proves nothing")
		r.telling = 0
		r.set(func() { r.proven = false })
	}
	return others, faulty, errors.Join(err, r.proof.learn(told))
}

// answerSurvey notes the asker's incarnation before it answers.
func (r *replica) answerSurvey(ctx context.Context, query url.Values) (rejoin.Replica, error) {
	select {
	case <-r.opened:
	default:
		return rejoin.Replica{}, errReading
	}
	told := rejoin.Incarnations{}
	for name := range query {
		told[name], _ = strconv.ParseUint(query.Get(name), 10, 64) // the asker sees in the answer what was understood
	}
	if err := r.proof.learn(told); err != nil {
		return rejoin.Replica{}, err
	}
	return r.describe(ctx)
}

// readDisk does its work once for each time that the member has stopped. It goes on reading a disk that is not proven, since the fault may pass.
func (r *replica) readDisk() error {
	r.mu.Lock()
	had, proven := r.onDisk, r.proven
	r.mu.Unlock()
	if had != nil && (proven || time.Since(r.readAt) < restAfterFailure) {
		return nil
	}
	r.stopped.Lock()
	defer r.stopped.Unlock()
	log, damage, err := r.disk.read()
	if r.readAt = time.Now(); err != nil {
		err = fmt.Errorf("cannot read the store: %w", err)
		r.set(func() { r.onDisk, r.proven, r.unread = nil, false, err })
		return err
	}
	if damage != nil && had == nil && exists(r.disk.etcdDir()) {
		slog.Error("cannot read the store, so its disk counts as empty", "error", damage)
	}
	proven = damage == nil && r.proof.watched(r.disk.stamp()) && r.proof.proves(r.disk.lineage(), log)
	r.set(func() { r.onDisk, r.proven, r.unread = &log, proven, nil })
	return nil
}

func (r *replica) copyFrom(ctx context.Context, from string, d rejoin.Decision) (copied image, err error) {
	end := d.End
	if d.Action == rejoin.Follow {
		if end, err = peer.Ask[rejoin.Position](ctx, r.peers, from, r.path(commitPath), writeTime); err != nil {
			return image{}, err
		}
	}
	if from == r.cluster.self {
		copied, err = r.image(ctx)
	} else {
		copied, err = peer.AskLarge[image](ctx, r.peers, from, r.path(imagePath), writeTime)
	}
	if err == nil && copied.Log.end().Before(end) {
		err = fmt.Errorf("its log ends at %v, short of %v", copied.Log.end(), end)
	}
	return copied, err
}

func (r *replica) start(copied image, term uint64, lineage string) (*member, error) {
	r.stopped.Lock()
	defer r.stopped.Unlock()
	var m *member
	defer r.set(func() { r.member, r.onDisk, r.unread, r.proven, r.checkedIn = m, nil, nil, m != nil, time.Now() })
	config, err := r.config()
	if err != nil {
		return nil, err
	}
	if _, onDisk := r.current(); onDisk != nil { // a disk that could not be read keeps its proof until it has been replaced
		if err := r.proof.replacing(lineage); err != nil {
			return nil, err
		}
	}
	listed := r.cluster.asListed(r.peers)
	if err := r.disk.replace(func(dir string) error { return listed.write(dir, copied, term, lineage) }); err != nil {
		return nil, fmt.Errorf("writing the store: %w", err)
	}
	end := copied.Log.end()
	if err := r.proof.write(func(s *note) { s.Lineage, s.End, s.Term = lineage, end, max(term, end.Term) }); err != nil {
		return nil, err
	}
	if m, err = startMember(config, listed, r.proof); err != nil {
		return nil, err
	}
	// Not before, since etcd touches the folder as it starts. If this fails so does the next write of the log, which stops the member.
	_ = r.proof.write(func(s *note) { s.Stamp = r.disk.stamp() })
	return m, nil
}

// serve lets a member answer once it has committed an entry, and so caught up, and stops it when it no longer can.
func (r *replica) serve(ctx context.Context, m *member) error {
	defer r.set(func() { r.member, r.why = nil, errStopped })
	defer m.stop()
	defer m.followAddresses(ctx, r.peers)()
	r.waitFor(errCatchingUp)
	for failures := 0; failures < mostFailures; {
		r.set(func() { r.turned = time.Now() })
		made := readClocks()
		err := m.checkIn(ctx)
		switch {
		case m.fence.fenced.Load():
			return Waiting{Why: errFenced.Error()}
		case errors.Is(err, errStopped):
			return err
		case err != nil:
			failures++
		default:
			failures = 0
			r.proof.caughtUp(made)
			m.fence.inTouch.Store(&made)
			r.noteCaughtUp()
			sleep.For(ctx, plan.Slot)
		}
		if ctx.Err() != nil {
			m.yield(context.WithoutCancel(ctx))
			return errStopped
		}
	}
	return Waiting{Why: errNoRaftLeader.Error()}
}

func (r *replica) noteCaughtUp() {
	if err := r.disk.forgetOverrule(); err != nil {
		slog.Error("cannot remove the operator's order to resume", "error", err)
	}
	r.set(func() {
		if r.why != nil {
			slog.Info("the store's replica has caught up")
		}
		r.why, r.checkedIn = nil, time.Now()
	})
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

// current has at most one result that is not nil.
func (r *replica) current() (*member, *rejoin.Log) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.member, r.onDisk
}

// caughtUp is the member, if it may answer.
func (r *replica) caughtUp() (*member, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.why == nil && time.Since(r.checkedIn) > patience {
		return nil, errStuck
	}
	return r.member, r.why
}

// describe fails while the replica does not know what it holds. It then counts as absent, and not as empty.
func (r *replica) describe(ctx context.Context) (self rejoin.Replica, err error) {
	noted := r.proof.read()
	r.mu.Lock()
	m, onDisk, unread, proven, turned, checkedIn := r.member, r.onDisk, r.unread, r.proven, r.turned, r.checkedIn
	r.mu.Unlock()
	switch {
	case m != nil && m.led() && time.Since(checkedIn) <= patience:
		return rejoin.Replica{Name: r.cluster.self, Led: true, Incarnations: noted.Incarnations}, nil
	case time.Since(turned) > patience:
		return rejoin.Replica{}, errStuck
	}
	since := noted.sinceCommit(readClocks())
	self = rejoin.Replica{
		Name: r.cluster.self, Proven: proven && !since.Jumped, Incarnations: noted.Incarnations, FirstStart: noted.Lineage == "", LongStopped: since.LongStopped,
		Running: m != nil, InTouch: readClocks().since(noted.Committed) <= rejoin.LongStop,
		New: r.disk.isNew(), Overruled: r.disk.overruled(), Links: r.controller.Links(),
	}
	if apart := sinceBoot() - noted.Committed.Running; apart < time.Since(r.started) {
		self.Apart = apart
	}
	switch {
	case m != nil:
		err = m.use(ctx, func(context.Context) (err error) {
			self.Log, err = m.summary()
			return err
		})
	case onDisk != nil:
		self.Log = *onDisk
	default:
		err = cmp.Or(unread, errReading)
	}
	return self, err
}

// commit returns a position in the member's log at or after an entry that was made and committed during the call.
func (r *replica) commit(ctx context.Context) (rejoin.Position, error) {
	m, _ := r.current()
	if m == nil {
		return rejoin.Position{}, errStopped
	}
	return m.commit(ctx, nothing)
}

func (r *replica) image(ctx context.Context) (copied image, err error) {
	r.stopped.Lock()
	defer r.stopped.Unlock()
	m, onDisk := r.current()
	switch {
	case m != nil:
		err = m.use(ctx, func(context.Context) (err error) {
			copied, err = m.image()
			return err
		})
	case onDisk != nil:
		if copied, _, err = readStopped(r.disk.etcdDir()); err != nil {
			r.set(func() { r.onDisk = nil }) // it no longer holds what it has said
		}
	default:
		err = errReading
	}
	return copied, err
}

func (r *replica) serveRaft(w http.ResponseWriter, request *http.Request) {
	m, _ := r.current()
	if m == nil {
		http.Error(w, "this replica is not listening yet", http.StatusServiceUnavailable)
		return
	}
	m.handler.ServeHTTP(w, request)
}

// call returns when ctx ends, even if etcd is stuck on the disk.
func (r *replica) call(ctx context.Context, f func(context.Context, clientv3.KV) error) error {
	m, err := r.caughtUp()
	if err != nil {
		return err
	}
	done := make(chan error, 1)
	go func() { done <- m.use(ctx, func(ctx context.Context) error { return f(ctx, m.client) }) }()
	select {
	case err := <-done:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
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
