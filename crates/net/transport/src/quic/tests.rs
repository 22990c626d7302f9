//! Two connections on loopback, with a socket between them that holds packets back.

use std::net::UdpSocket;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use causeway_cluster::{Credentials, DomainPlan, Grant, Registrar, Relay, init};
use causeway_wire::Role;

use super::{Connection, READ_BUFFER_BYTES};
use crate::handshake::{Greeting, Peer, Purpose, Tls};

fn dial(middle: &UdpSocket) -> (Tls, Connection) {
    let directory = tempfile::tempdir().unwrap();
    let relay = Relay { name: "relay".into(), address: "127.0.0.1:1".into(), public: None };
    let registrar = Registrar { name: "registrar".into(), address: "127.0.0.1:2".into() };
    let home = DomainPlan { name: "home".into(), relays: vec![relay] };
    let cluster = init(directory.path(), vec![home], vec![registrar]).unwrap();
    let credentials = Credentials::load(&cluster, cluster.home(), Role::Relay).unwrap();
    let greeting = Greeting {
        name: "relay".into(),
        domain_name: "home".into(),
        incarnation: 0,
        port: 0,
        address: None,
        session: 0,
        purpose: Purpose::Hop,
    };
    let grant = Grant::of(&credentials.certificate).unwrap();
    let (address, source) = (middle.local_addr().unwrap(), ([127, 0, 0, 1], 0).into());
    let peer = Peer { id: grant.host("relay"), grant, address, source, greeting };
    let tls = Tls::new(&credentials).unwrap();
    let connection = Connection::dial(&tls, &peer, false, &Arc::default()).unwrap();
    (tls, connection)
}

#[test]
fn each_datagram_arrives_once_however_far_behind_and_however_often_its_packet_does() {
    const DATAGRAMS: u16 = 3000;
    let middle = UdpSocket::bind("127.0.0.1:0").unwrap();
    middle.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
    let (tls, mut client) = dial(&middle);
    client.flush().unwrap();
    let mut buffer = vec![0; READ_BUFFER_BYTES];
    let (length, client_address) = middle.recv_from(&mut buffer).unwrap();
    let (own, peer) = (([127, 0, 0, 1], 0).into(), middle.local_addr().unwrap());
    let mut server =
        Connection::accept(&tls, own, peer, buffer[..length].into(), &Arc::default()).unwrap();
    let server_address = socket2::SockRef::from(&server).local_addr().unwrap().as_socket().unwrap();
    middle.set_nonblocking(true).unwrap();

    let mut arrived = Vec::new();
    // Sends `again` to the server, and passes on what waits. Returns the client's packets, which it may withhold.
    let mut exchange = |client: &mut Connection, again: Option<&[u8]>, withholds: bool| {
        let mut packets = Vec::new();
        again.map(|packet| middle.send_to(packet, server_address).unwrap());
        server.send(Bytes::new());
        assert!(client.flush().unwrap() && server.flush().unwrap());
        while let Ok((length, from)) = middle.recv_from(&mut buffer) {
            if from == server_address {
                middle.send_to(&buffer[..length], client_address).unwrap();
                continue;
            }
            packets.push(buffer[..length].to_vec());
            if !withholds {
                middle.send_to(&buffer[..length], server_address).unwrap();
            }
        }
        client.receive(&mut buffer).unwrap();
        server.receive(&mut buffer).unwrap();
        while client.next_datagram().is_some() {}
        arrived.extend(std::iter::from_fn(|| server.next_datagram()));
        (packets, arrived.len())
    };
    // quinn changes keys once in each end's first thousand packets, and soon forgets the old ones.
    while exchange(&mut client, None, false).1 < 1100 {
        client.send(Bytes::new());
    }
    // The odd ones come last, and backward, so that some are just inside and outside of quinn's own window.
    let mut packets = Vec::new();
    for number in 0..DATAGRAMS {
        client.send(number.to_be_bytes().to_vec().into());
        packets.extend(exchange(&mut client, None, number % 2 == 1).0);
    }
    for packet in packets.iter().rev().chain(&packets) {
        exchange(&mut client, Some(packet), false);
    }
    arrived.retain(|bytes| !bytes.is_empty());
    arrived.sort();
    let numbers = arrived.iter().map(|bytes| u16::from_be_bytes([bytes[0], bytes[1]]));
    assert_eq!(Vec::from_iter(numbers), Vec::from_iter(0..DATAGRAMS));
}
