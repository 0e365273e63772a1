package demo

import "fmt"

// view is one camera's sight of a game that ffmpeg draws. The game is played on a plane of 1280 by 720.
type view struct {
	title string
	// ground holds the filters that turn the plane, with its lines, into what the camera sees.
	ground string
	// project does the same to a point. All four are expressions in t.
	project func(x, y string) (across, down string)
	// A player is so many pixels tall, and stands so far up from its place.
	tall, lift int
}

var fromAbove = view{title: "From above", ground: "null", project: func(x, y string) (string, string) { return x, y }, tall: 36}

// behindTheGoal sees the far end 560 wide at line 140, and the near end 1400 wide at line 720.
var behindTheGoal = view{
	title: "From behind the goal", tall: 60, lift: 28,
	ground: "drawbox=0:0:iw:ih:0x16202a:6,transpose=cclock,scale=1280:720,setsar=1,perspective=360:140:920:140:-60:720:1340:720:sense=destination",
	project: func(x, y string) (string, string) {
		wide := fmt.Sprintf("1/((%[1]s)/1280/560+(1-(%[1]s)/1280)/1400)", x)
		return fmt.Sprintf("640+((%s)/720-0.5)*%s", y, wide), fmt.Sprintf("140+580*(%s-560)/840", wide)
	},
}

// graph has ffmpeg draw the game. Everything moves in whole turns a clip, so the loop has no jump, and the grain gives
// the higher rungs something to spend their bits on.
func (v view) graph() string {
	graph := "color=0x2f7d3b:1280x720:30,trim=end_frame=1,drawbox=60:60:1160:600:white:4,drawbox=638:60:4:600:white:fill," +
		"drawbox=60:210:170:300:white:4,drawbox=1050:210:170:300:white:4," + v.ground + ",loop=-1:1,setpts=N/30/TB"
	for i := range 11 {
		colour, wide, tall, lift, x, reach := [2]string{"0xe5484d", "0x3e8bff"}[i%2], 36, v.tall, v.lift, 278+i*80, 130
		if i == 10 {
			colour, wide, tall, lift, x, reach = "white", 20, 20, 0, 640, 500
		}
		across, down := v.project(
			fmt.Sprintf("%d+%d*sin(2*PI*t/%d*%d+%d)", x, reach, clipSeconds, 1+i%2, i),
			fmt.Sprintf("360+%d*sin(2*PI*t/%d*%d+%d)", 120+i*13, clipSeconds, 1+i%3, 2*i))
		graph += fmt.Sprintf("[pitch%[1]d];color=%[2]s:%[3]dx%[4]d:30,format=yuva444p,"+
			"geq='p(X,Y)':a='255*clip(W/2-hypot(X-W/2+0.5,(Y-H/2+0.5)*W/H),0,1)'[dot%[1]d];[pitch%[1]d][dot%[1]d]"+
			"overlay='%[5]s-w/2':'%[6]s-h/2-%[7]d'", i, colour, wide, tall, across, down, lift)
	}
	return graph + ",noise=c0s=7:c0f=t"
}
