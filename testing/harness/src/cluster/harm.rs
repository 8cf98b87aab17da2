//! The ways to hurt a cluster's nodes: signals, and cuts in the network.

use anyhow::{Context, Result, ensure};
use nix::sys::signal::Signal;

use super::{Cluster, about};
use crate::network::{Direction, Link};

impl Cluster {
    /// kill -9. Returns when the process is gone.
    pub async fn kill(&mut self, node: usize) -> Result<()> {
        self.nodes[node].end(Some(Signal::SIGKILL)).await.map(drop).with_context(about(node))
    }

    /// kill -9 of them all in one instant. The signals are sent before this first waits.
    pub async fn kill_together(&mut self, nodes: &[usize]) -> Result<()> {
        for &node in nodes {
            self.nodes[node].signal(Signal::SIGKILL).with_context(about(node))?;
        }
        for &node in nodes {
            self.wait_exit(node).await?;
        }
        Ok(())
    }

    /// SIGTERM. Returns when the node has handed over its shards and exited with success.
    pub async fn terminate(&mut self, node: usize) -> Result<()> {
        self.terminate_together(&[node]).await
    }

    /// SIGTERM to them all in one instant. Returns when all have exited with success.
    pub async fn terminate_together(&mut self, nodes: &[usize]) -> Result<()> {
        for &node in nodes {
            self.nodes[node].signal(Signal::SIGTERM).with_context(about(node))?;
        }
        for &node in nodes {
            let status = self.wait_exit(node).await?;
            ensure!(status.success(), "node {node} answered SIGTERM with {status}");
        }
        Ok(())
    }

    /// SIGSTOP. Returns when the node has stopped.
    pub fn pause(&mut self, node: usize) -> Result<()> {
        self.nodes[node].set_paused(true).with_context(about(node))
    }

    /// SIGSTOP to them all in one instant. Returns when all have stopped.
    pub fn pause_together(&mut self, nodes: &[usize]) -> Result<()> {
        for &node in nodes {
            self.nodes[node].signal(Signal::SIGSTOP).with_context(about(node))?;
        }
        nodes.iter().try_for_each(|&node| self.pause(node))
    }

    /// SIGCONT.
    pub fn resume(&mut self, node: usize) -> Result<()> {
        self.nodes[node].set_paused(false).with_context(about(node))
    }

    /// Black-holes a link of `node`, on top of its other cuts.
    pub fn cut(&self, node: usize, link: Link, direction: Direction) -> Result<()> {
        let network = self.network.as_ref().context("the cluster was not started as cuttable")?;
        network.cut(node, link, direction);
        Ok(())
    }

    /// Ends every cut of `node`.
    pub fn heal(&self, node: usize) {
        if let Some(network) = &self.network {
            network.heal(node);
        }
    }
}
