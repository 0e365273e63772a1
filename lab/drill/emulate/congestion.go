package emulate

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

// CongestionControls names those that the open connections of a TCP port use. It asks the kernel about each, because a
// program may choose another than the machine's default.
func (s *Space) CongestionControls(port uint16) ([]string, error) {
	// A struct inet_diag_req_v2, and the struct inet_diag_msg that begins each reply.
	const requestBytes, statesAt, portAt, replyBytes = 56, 4, 8, 72
	query := make([]byte, requestBytes)
	copy(query, []byte{unix.AF_INET, unix.IPPROTO_TCP, 1 << (netlink.INET_DIAG_CONG - 1)})
	binary.NativeEndian.PutUint32(query[statesAt:], 1<<netlink.TCP_ESTABLISHED)
	binary.BigEndian.PutUint16(query[portAt:], port)
	names := map[string]bool{}
	// A listener on every address is an IPv6 socket, and so are the connections that it accepts.
	for _, query[0] = range []byte{unix.AF_INET, unix.AF_INET6} {
		r := nl.NewNetlinkRequest(nl.SOCK_DIAG_BY_FAMILY, unix.NLM_F_DUMP)
		r.AddRawData(query)
		err := s.Do(func() error {
			return r.ExecuteIter(unix.NETLINK_INET_DIAG, nl.SOCK_DIAG_BY_FAMILY, func(reply []byte) bool {
				if attrs, err := nl.ParseRouteAttrAsMap(reply[replyBytes:]); err == nil {
					names[unix.ByteSliceToString(attrs[netlink.INET_DIAG_CONG].Value)] = true
				}
				return true
			})
		})
		if err != nil {
			return nil, fmt.Errorf("list the connections of port %d: %w", port, err)
		}
	}
	return slices.Sorted(maps.Keys(names)), nil
}
