package trust

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

func TestSubjectsAreReadAsTheyLook(t *testing.T) {
	got, err := Subjects([]string{"\ufeff4711\r", "\r", " row 7/12\u00a0", "Zoë"})
	if want := []string{"4711", "row 7/12", "Zoë"}; err != nil || !slices.Equal(got, want) {
		t.Errorf("got %q and %v, want %q", got, err, want)
	}
	for _, bad := range [][]string{{""}, {"1", ""}, {"\r"}, {"1\r2\r"}, {"\xff\xfe4711"}, {"Zo\xeb"}} {
		if got, err := Subjects(bad); err == nil {
			t.Errorf("%q is read as %q", bad, got)
		}
	}
}

// A venue's own ticketing may sign such subjects.
func TestATicketIsRevokedByItsSubjectAsThatLooks(t *testing.T) {
	a, keys := openVenue(t)
	for _, subject := range []string{"4711\r", "\ufeff4711", " 4711 "} {
		ticket, _ := a.Ticket(subject, time.Hour)
		keys[0].SetRevocations([]proto.Revocation{{Viewer: 4711, At: time.Now().Unix()}})
		if _, err := keys[0].CheckTicket(ticket, time.Now()); err == nil {
			t.Errorf("the ticket of %q is good after 4711 was revoked", subject)
		}
	}
}

func TestANameIsOneViewerAsItLooksOrAnError(t *testing.T) {
	for _, name := range []string{"4711\r", "\ufeff4711", " 4711 "} {
		if got, err := ViewerNamed(name); got != 4711 || err != nil {
			t.Errorf("%q is viewer %d, and %v", name, got, err)
		}
	}
	a, _ := openVenue(t)
	one, _ := a.Ticket("1", time.Hour)
	other, _ := a.Ticket("2", time.Hour)
	if got, err := ViewerNamed(one + "\n" + one); got != 1 || err != nil {
		t.Errorf("a ticket that is given twice is viewer %d, and %v", got, err)
	}
	for _, several := range []string{one + "\n" + other, "1\n2", "\r"} {
		if got, err := ViewerNamed(several); err == nil {
			t.Errorf("%q is viewer %d", several, got)
		}
	}
}
