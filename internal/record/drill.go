package record

// Usage is what one process of a drill has cost since its last such record.
type Usage struct {
	T           float64 `json:"t"`
	Node        string  `json:"node"`
	Role        string  `json:"role"` // link, controller, origin, crowd or studio
	CPUSeconds  float64 `json:"cpu_s"`
	MemoryBytes int64   `json:"memory_bytes"`
	PeakBytes   int64   `json:"peak_bytes"` // the most memory since it started
	DiskBytes   int64   `json:"disk_bytes"`
	Files       int     `json:"files"`
	// KernelSeconds is part of CPUSeconds. QueuedSeconds is how long its threads waited for a core, and WrittenBytes what it wrote to disks.
	KernelSeconds float64 `json:"kernel_s,omitempty"`
	QueuedSeconds float64 `json:"queued_s,omitempty"`
	WrittenBytes  int64   `json:"written_bytes,omitempty"`
}

// Ev implements Line.
func (Usage) Ev() string { return "usage" }

// Machine is how busy one machine of a drill has been since its last such record.
type Machine struct {
	T         float64 `json:"t"`
	Cores     int     `json:"cores"`
	BusyCores float64 `json:"busy_cores"`
	// LateMs is the longest that a tap or a timer of the crowd was held up.
	LateMs float64 `json:"late_ms"`
	// StalledShare is the share of the time for which a phone's sockets went unread, because its process did not run.
	StalledShare float64 `json:"stalled_share"`
	// DelayedPackets were held for their round trip by the runner, and LatePackets of those too long, or lost for want of room.
	DelayedPackets int64 `json:"delayed_packets"`
	LatePackets    int64 `json:"late_packets"`
	// In a drill on many machines: its place in the list, and the running count of what it has sent to the others.
	Place     int   `json:"place,omitempty"`
	SentBytes int64 `json:"sent_bytes,omitempty"`
	// StolenCores is how many of the busy ones a virtual machine's host withheld.
	StolenCores float64 `json:"stolen_cores,omitempty"`
	// DiskCores is how many were idle while a thread waited for a disk.
	DiskCores float64 `json:"disk_cores,omitempty"`
}

// Ev implements Line.
func (Machine) Ev() string { return "machine" }

// Writes is how often the phones of one crowd process wrote to their sockets while they were steady, and for how long in all
// they were that: playing, and 10 s or more past a tap or a move.
type Writes struct {
	Writes  int     `json:"writes"`
	Seconds float64 `json:"seconds"`
}

// Ev implements Line.
func (Writes) Ev() string { return "writes" }

// Note is something that the reader of a drill's result must know, such as what the emulation could not enforce.
type Note struct {
	T    float64 `json:"t"`
	Text string  `json:"text"`
	// Spoils means that the drill has failed, whatever the judge finds.
	Spoils bool `json:"spoils,omitempty"`
}

// Ev implements Line.
func (Note) Ev() string { return "note" }
