//! Loopback ports that stay ours while the process that uses them is down.

use std::io::ErrorKind;
use std::net::{Ipv4Addr, SocketAddr, TcpStream};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{self as unix, UnixDatagram};

use anyhow::{Context, Result};

/// Above the ports that `fetch` refuses to connect to.
const LOWEST: u16 = 10_100;

/// Where Linux starts to hand out ports to outgoing connections.
fn first_ephemeral() -> Result<u16> {
    let range = std::fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range")?;
    let first = range.split_whitespace().next().context("the range of local ports is empty")?;
    Ok(first.parse::<u16>()?.max(LOWEST + 4_000))
}

/// A free port that no other lab on this machine will pick for as long as this value lives.
#[derive(Debug)]
pub struct Port {
    number: u16,
    /// An abstract socket's name is a machine-wide lock that ends with its holder.
    _claim: UnixDatagram,
}

impl Port {
    pub fn claim() -> Result<Self> {
        let end = first_ephemeral()?;
        let found = (0..1000).find_map(|_| Self::try_claim(rand::random_range(LOWEST..end)).ok());
        found.context("found no free loopback port")
    }

    fn try_claim(number: u16) -> std::io::Result<Self> {
        let name = unix::SocketAddr::from_abstract_name(format!("freshet-lab-port-{number}"))?;
        let claim = UnixDatagram::bind_addr(&name)?;
        // Programs other than the lab know nothing of claims. A connection finds them out where a
        // trial bind could linger, in a child that another thread is just then starting.
        match TcpStream::connect((Ipv4Addr::LOCALHOST, number)) {
            Err(error) if error.kind() == ErrorKind::ConnectionRefused => {
                Ok(Self { number, _claim: claim })
            }
            _ => Err(ErrorKind::AddrInUse.into()),
        }
    }

    pub fn number(&self) -> u16 {
        self.number
    }

    pub fn address(&self) -> SocketAddr {
        (Ipv4Addr::LOCALHOST, self.number).into()
    }

    pub fn url(&self) -> String {
        format!("http://{}", self.address())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_claimed_port_is_not_given_out_again_though_nothing_listens_on_it() {
        let port = Port::claim().unwrap();
        assert!(Port::try_claim(port.number()).is_err());
    }

    #[test]
    fn a_port_that_another_program_listens_on_is_not_given_out() {
        let listener = std::net::TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
        assert!(Port::try_claim(listener.local_addr().unwrap().port()).is_err());
    }
}
