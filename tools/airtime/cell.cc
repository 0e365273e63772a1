// Replays one radio's writes over TCP in ns-3's 802.11ax, and prints how much solo airtime of video arrives in a second.
// journal/cost-of-messages-on-air.md has the method and the results. It needs Debian's libns3-dev:
//
//   g++ -O2 -std=c++17 cell.cc -o cell -lns3-{core,network,internet,wifi,mobility,propagation,traffic-control}
//   ./cell --width=20 <trace
//
// A line of the trace is: seconds, phone, connection, the phone's MCS, its solo Mbit/s, "video", "down" or "up", and bytes.
// Video is written in the trace's order whenever less than --queue is on its way, as an edge does. The rest is written at its time.
#include <deque>

#include "ns3/core-module.h"
#include "ns3/internet-module.h"
#include "ns3/mobility-module.h"
#include "ns3/traffic-control-module.h"
#include "ns3/wifi-module.h"
using namespace ns3;

static std::map<Mac48Address, int> mcsOf;

// FixedRates gives both directions of a phone its own MCS, on two streams.
class FixedRates : public ConstantRateWifiManager {
 public:
  static TypeId GetTypeId() {
    static TypeId id = TypeId("FixedRates").SetParent<ConstantRateWifiManager>().AddConstructor<FixedRates>();
    return id;
  }

 private:
  WifiTxVector DoGetDataTxVector(WifiRemoteStation* to, uint16_t width) override {
    int mcs = mcsOf.at(mcsOf.count(GetAddress(to)) ? GetAddress(to) : GetMac()->GetAddress());
    return WifiTxVector(HePhy::GetHeMcs(mcs), GetDefaultTxPowerLevel(), WIFI_PREAMBLE_HE_SU, 800, 2, 2, 0, width, GetAggregation(to));
  }
};
NS_OBJECT_ENSURE_REGISTERED(FixedRates);

struct Write {
  double at;
  int connection, bytes;
  std::string kind;
};

struct Connection {
  int phone, mcs;
  double mbit;
  Ptr<Socket> atEdge, atPhone;
  std::deque<Write> coming;
};

static std::map<int, Connection> connections;
static std::vector<Write> video;
static double queue = .024, queued, from, delivered, onAir[2], frames[2];

static bool Counting() { return Simulator::Now().GetSeconds() >= from; }

static void Send(Write w) {
  Connection& c = connections[w.connection];
  NS_ABORT_MSG_IF(!c.atPhone, "phone " << c.phone << " has not connected");
  NS_ABORT_IF((w.kind == "up" ? c.atPhone : c.atEdge)->Send(Create<Packet>(w.bytes)) < 0);
  if (w.kind != "up") c.coming.push_back(w);
  if (w.kind == "video") queued += w.bytes * 8e-6 / c.mbit;
}

static void Fill() {
  static size_t next;
  while (queued < queue) Send(video[next++ % video.size()]);
  Simulator::Schedule(MilliSeconds(1), &Fill);
}

static void Receive(Connection* c, Ptr<Socket> s) {
  for (int bytes = s->Recv()->GetSize(); bytes > 0;) {
    Write& w = c->coming.front();
    int some = std::min(bytes, w.bytes);
    double air = w.kind == "video" ? some * 8e-6 / c->mbit : 0;
    queued -= air, delivered += Counting() * air, bytes -= some;
    if (!(w.bytes -= some)) c->coming.pop_front();
  }
}

static void Discard(Ptr<Socket> s) { s->Recv(); }

static void Accept(Connection* c, Ptr<Socket> s, const Address&) {
  c->atPhone = s;
  s->SetRecvCallback(MakeBoundCallback(&Receive, c));
}

static void Transmit(int up, WifiConstPsduMap psdus, WifiTxVector vector, double) {
  onAir[up] += Counting() * WifiPhy::CalculateTxDuration(psdus, vector, WIFI_PHY_BAND_5GHZ).GetSeconds();
  frames[up] += Counting() && psdus.begin()->second->GetHeader(0).IsQosData();
}

// Build returns the access point's device, and then the phones'.
static NetDeviceContainer Build(NodeContainer accessPoint, NodeContainer phones, int width) {
  Config::SetDefault("ns3::TcpSocket::SegmentSize", UintegerValue(1448));
  Config::SetDefault("ns3::TcpSocket::InitialCwnd", UintegerValue(1000));
  Config::SetDefault("ns3::TcpSocket::SndBufSize", UintegerValue(1 << 24));
  Config::SetDefault("ns3::TcpSocket::RcvBufSize", UintegerValue(1 << 19));
  Config::SetDefault("ns3::TcpSocket::DelAckTimeout", TimeValue(MilliSeconds(40)));
  Config::SetDefault("ns3::TcpSocket::ConnTimeout", TimeValue(MilliSeconds(200)));
  Config::SetDefault("ns3::WifiMacQueue::MaxSize", QueueSizeValue(QueueSize("20000p")));
  Config::SetDefault("ns3::WifiMacQueue::MaxDelay", TimeValue(Seconds(10)));
  YansWifiPhyHelper phy;
  phy.SetChannel(YansWifiChannelHelper::Default().Create());
  phy.Set("ChannelSettings", StringValue("{0, " + std::to_string(width) + ", BAND_5GHZ, 0}"));
  for (auto key : {"Antennas", "MaxSupportedTxSpatialStreams", "MaxSupportedRxSpatialStreams"}) phy.Set(key, UintegerValue(2));
  WifiHelper wifi;
  wifi.SetStandard(WIFI_STANDARD_80211ax);
  wifi.SetRemoteStationManager("FixedRates", "ControlMode", StringValue("OfdmRate24Mbps"));
  wifi.ConfigHeOptions("GuardInterval", TimeValue(NanoSeconds(800)), "MpduBufferSize", UintegerValue(64));
  WifiMacHelper mac;
  mac.SetType("ns3::ApWifiMac", "BE_MaxAmpduSize", UintegerValue(1 << 20));
  NetDeviceContainer devices = wifi.Install(phy, mac, accessPoint);
  mac.SetType("ns3::StaWifiMac", "BE_MaxAmpduSize", UintegerValue(1 << 20), "MaxMissedBeacons", UintegerValue(1000));
  devices.Add(wifi.Install(phy, mac, phones));
  MobilityHelper places;
  places.SetPositionAllocator("ns3::UniformDiscPositionAllocator", "rho", DoubleValue(.5));
  places.InstallAll();
  InternetStackHelper().InstallAll();
  return devices;
}

int main(int argc, char** argv) {
  int width = 20, count = 0;
  double seconds = 2;
  CommandLine flags;
  flags.AddValue("width", "MHz", width);
  flags.AddValue("seconds", "how long to measure", seconds);
  flags.AddValue("queue", "seconds of solo airtime on its way", queue);
  flags.Parse(argc, argv);

  std::vector<Write> timed;
  Connection c;
  for (Write w; std::cin >> w.at >> c.phone >> w.connection >> c.mcs >> c.mbit >> w.kind >> w.bytes;) {
    connections[w.connection] = c, count = std::max(count, c.phone + 1);
    (w.kind == "video" ? video : timed).push_back(w);
  }
  NodeContainer accessPoint(1), phones(count);
  NetDeviceContainer devices = Build(accessPoint, phones, width);
  auto addresses = Ipv4AddressHelper("10.0.0.0", "255.255.0.0").Assign(devices);
  TrafficControlHelper().Uninstall(devices);
  NeighborCacheHelper().PopulateNeighborCache();

  // Phones join one after the other. All at once, ns-3 3.37 leaves many unassociated.
  const double apart = .03, start = 2.5 + apart * count;
  for (int i = 0; i <= count; i++) {
    auto device = DynamicCast<WifiNetDevice>(devices.Get(i));
    device->GetPhy()->TraceConnectWithoutContext("PhyTxPsduBegin", MakeBoundCallback(&Transmit, int(i > 0)));
    if (i > 0) device->GetMac()->SetAttribute("WaitBeaconTimeout", TimeValue(Seconds(.12 + apart * i)));
  }
  for (auto& [id, c] : connections) {
    mcsOf[Mac48Address::ConvertFrom(devices.Get(c.phone + 1)->GetAddress())] = c.mcs;
    InetSocketAddress to(addresses.GetAddress(c.phone + 1), 1000 + id);
    auto listener = Socket::CreateSocket(phones.Get(c.phone), TcpSocketFactory::GetTypeId());
    listener->Bind(to), listener->Listen();
    listener->SetAcceptCallback(MakeNullCallback<bool, Ptr<Socket>, const Address&>(), MakeBoundCallback(&Accept, &c));
    auto s = c.atEdge = Socket::CreateSocket(accessPoint.Get(0), TcpSocketFactory::GetTypeId());
    s->SetRecvCallback(MakeCallback(&Discard));
    Simulator::Schedule(Seconds(.8 + apart * c.phone), [=] { s->Bind(), s->Connect(to); });
  }
  for (Write& w : timed) Simulator::Schedule(Seconds(start + w.at), &Send, w);
  Simulator::Schedule(Seconds(start), &Fill);
  from = start + .5;
  Simulator::Stop(Seconds(from + seconds));
  Simulator::Run();
  printf("video=%.3f down=%.3f up=%.3f frames_down=%.0f frames_up=%.0f\n", delivered / seconds, onAir[0] / seconds, onAir[1] / seconds,
         frames[0] / seconds, frames[1] / seconds);
}
