//! Finds the client behind a trusted reverse proxy.

use std::net::{IpAddr, SocketAddr};

use ipnet::IpNet;

pub(crate) const FORWARDED_HEADER: &str = "x-forwarded-for";

/// The networks of `trusted_proxies`.
pub(crate) struct TrustedProxies(Vec<IpNet>);

impl TrustedProxies {
    pub fn parse(entries: &[String]) -> Result<Self, String> {
        let parse_entry = |entry: &String| {
            let network = entry.trim().parse().ok().or_else(|| entry.trim().parse::<IpAddr>().ok().map(IpNet::from));
            network.ok_or_else(|| {
                format!("invalid entry {entry:?} in trusted_proxies: expected an address or a CIDR network")
            })
        };
        entries.iter().map(parse_entry).collect::<Result<_, _>>().map(Self)
    }

    pub fn contains(&self, address: IpAddr) -> bool {
        self.0.iter().any(|network| network.contains(&address.to_canonical()))
    }

    /// Returns the last address of `X-Forwarded-For` that is no trusted proxy. A client can forge the earlier ones.
    pub fn find_client<'a>(&self, proxy: IpAddr, values: impl DoubleEndedIterator<Item = &'a [u8]>) -> IpAddr {
        let entries = values.rev().flat_map(|value| value.rsplit(|&byte| byte == b','));
        let parse_address = |entry| {
            let entry = std::str::from_utf8(entry).ok()?.trim();
            entry.parse().ok().or_else(|| entry.parse::<SocketAddr>().ok().map(|address| address.ip()))
        };
        let mut client = proxy;
        for address in entries.map_while(parse_address) {
            client = address;
            if !self.contains(address) {
                break;
            }
        }
        client
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_client_is_the_last_address_that_no_trusted_proxy_has() {
        let proxies = TrustedProxies::parse(&["10.0.0.0/8".into(), " ::1 ".into()]).unwrap();
        for (values, expected) in [
            (&[][..], "10.0.0.1"),
            (&["192.0.2.1"], "192.0.2.1"),
            (&["192.0.2.9, 192.0.2.1:4711 , 10.2.3.4"], "192.0.2.1"),
            (&["192.0.2.9", "2001:db8::1,::1"], "2001:db8::1"),
            (&["192.0.2.9, unknown"], "10.0.0.1"),
            (&["10.0.0.7"], "10.0.0.7"),
        ] {
            let headers = values.iter().map(|value: &&str| value.as_bytes());
            assert_eq!(proxies.find_client("10.0.0.1".parse().unwrap(), headers).to_string(), expected, "{values:?}");
        }
        assert!(proxies.contains("::ffff:10.0.0.1".parse().unwrap()));
        assert!(TrustedProxies::parse(&["proxy".into()]).err().unwrap().contains("\"proxy\""));
    }
}
