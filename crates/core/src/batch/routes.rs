//! As much of the cluster map as a client needs to go straight to a stream's owner.

use serde::{Deserialize, Serialize};

use crate::cluster::{ClusterMap, ClusterVersion, Shard};
use crate::{HashSeed, LogPosition, StreamName};

/// Only ever a hint: a node that does not own a stream relays to the one that does.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
pub struct Routes {
    /// The cluster's ID. A request that gives it in `Freshet-Cluster` is refused by any other cluster.
    #[serde(default)]
    pub cluster: String,
    pub position: LogPosition,
    #[serde(with = "hex")]
    #[cfg_attr(feature = "schema", schemars(with = "String"))]
    pub seed: u64,
    /// The cluster's version, which rises when an upgrade is finalised. Releases up to 0.3.0 give none.
    #[serde(default)]
    #[cfg_attr(feature = "schema", schemars(with = "u16"))]
    pub version: ClusterVersion,
    /// In order. Each ends where the next starts.
    pub shards: Vec<ShardRoute>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema), schemars(rename = "Route"))]
pub struct ShardRoute {
    #[serde(with = "hex")]
    #[cfg_attr(feature = "schema", schemars(with = "String"))]
    pub start: u64,
    /// The owner's, if the shard has one.
    pub url: Option<String>,
}

impl Routes {
    pub fn new(cluster: String, map: &ClusterMap, seed: HashSeed) -> Self {
        let route = |shard: &Shard| {
            let owner = shard.owner().filter(|&node| map.is_live(node));
            ShardRoute {
                start: shard.id().0,
                url: owner.map(|node| map.members[&node].url.clone()),
            }
        };
        let shards = map.shards().iter().map(route).collect();
        Self { cluster, position: map.position, seed: seed.0, version: map.version(), shards }
    }

    /// Which of the shards holds `name`.
    pub fn index_of(&self, name: &StreamName) -> Option<usize> {
        let hash = HashSeed(self.seed).hash(name).0;
        self.shards.partition_point(|shard| shard.start <= hash).checked_sub(1)
    }
}

/// JSON's numbers are not exact up to 64 bits everywhere.
mod hex {
    use serde::{Deserialize, Deserializer, Serializer, de};

    pub fn serialize<S: Serializer>(number: &u64, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(&format_args!("{number:016x}"))
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<u64, D::Error> {
        u64::from_str_radix(&String::deserialize(deserializer)?, 16).map_err(de::Error::custom)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_client_finds_the_same_shard_as_a_node() {
        let (map, seed) = (ClusterMap::default(), HashSeed(u64::MAX - 1));
        let sent = serde_json::to_string(&Routes::new(String::new(), &map, seed)).unwrap();
        let routes: Routes = serde_json::from_str(&sent).unwrap();
        for name in (0..200).map(|n| StreamName::new(&n.to_string()).unwrap()) {
            let found = &routes.shards[routes.index_of(&name).unwrap()];
            assert_eq!(found.start, map.shard_of(seed.hash(&name)).id().0);
        }
    }
}
