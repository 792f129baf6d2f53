//! The two ends of a trustline.

use std::ops::{Index, IndexMut};

use serde::{Deserialize, Serialize};

use crate::PublicKey;

/// One end of a trustline.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Side {
    /// The end with the lower public key. It orders the entries.
    Sequencer,
    /// The other end. It validates and acknowledges the entries.
    Follower,
}

impl Side {
    /// Both sides.
    pub const ALL: [Self; 2] = [Self::Sequencer, Self::Follower];

    /// Returns the side of `own_key` on its trustline with `peer_key`.
    pub fn from_keys(own_key: PublicKey, peer_key: PublicKey) -> Self {
        if own_key < peer_key { Self::Sequencer } else { Self::Follower }
    }

    /// Returns the other side.
    pub fn get_opposite(self) -> Self {
        match self {
            Self::Sequencer => Self::Follower,
            Self::Follower => Self::Sequencer,
        }
    }
}

/// One value for each [`Side`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sides<T>(pub [T; 2]);

impl<T> Index<Side> for Sides<T> {
    type Output = T;
    fn index(&self, side: Side) -> &T {
        &self.0[side as usize]
    }
}

impl<T> IndexMut<Side> for Sides<T> {
    fn index_mut(&mut self, side: Side) -> &mut T {
        &mut self.0[side as usize]
    }
}
