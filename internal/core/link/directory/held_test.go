package directory

import (
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

func TestACutOfAnAbsentOriginLeavesTheListWithAWithdrawalOfItsName(t *testing.T) {
	d, now := New(), time.Unix(1e9, 0)
	first := media.Description{Feed: "goal", Take: 1, Kind: media.Replay, Length: 1, Shot: media.Shot{Key: "one title"}}
	d.Describe(now, "o0", first)
	d.Describe(now, "o1", media.Description{Feed: "goal", Take: 2, Kind: media.Replay, Removal: media.Withdrawn, Shot: media.Shot{Key: "another"}})
	if len(d.Shown()) != 0 {
		t.Error("it is shown")
	}
	first.Hold = media.Cleared
	if d.Describe(now, "o0", first); len(d.Shown()) != 1 {
		t.Error("it is not shown though an operator has offered it")
	}
}

func TestAWithdrawnTakeOfACameraSaysNothingOfItsNext(t *testing.T) {
	d := New()
	d.Describe(time.Unix(1e9, 0), "", media.Description{Feed: "main", Take: 1, Kind: media.Live, Removal: media.Withdrawn})
	if d.HeardOf(media.ID{Feed: "main"}) || !d.HeardOf(media.ID{Feed: "main", Take: 1}) {
		t.Error("only the full name should be known")
	}
}
