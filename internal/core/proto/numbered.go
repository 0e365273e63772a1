package proto

import (
	"math"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

func init() { register[Numbered]() }

// Numbered is a link's word to an origin of the take that has a camera's name: how far it has got, and how it is numbered.
type Numbered struct {
	Statement []byte
	Numbering media.Numbering
	Proof     []byte
}

func (*Numbered) kind() byte { return 75 }
func (m *Numbered) code(c *coder) {
	blob(c, &m.Statement, media.MaxSignedBytes)
	numbering(c, &m.Numbering, &m.Proof)
}

func numbering(c *coder, n *media.Numbering, proof *[]byte) {
	upTo(c, &n.Breaks, media.MaxSeq)
	upTo(c, &n.Shift, min(media.MaxOrder, math.MaxInt))
	upTo(c, &n.From, media.MaxSeq)
	blob(c, proof, media.MaxSignedBytes)
}
