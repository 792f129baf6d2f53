//! A node's level, the dual variable of push-relabel, and the step by which it rises.

/// The value of planning one unit on one edge, in levels.
pub const EDGE_GAIN: i64 = 20;
/// The step in a large network. A quarter of [`EDGE_GAIN`] loses about 0.3% of the optimum; a third loses 1%.
const COARSE_STEP: i64 = EDGE_GAIN / 4;
/// A push from a neighbour that is higher by more than this makes a node adopt its level instead of climbing to it.
const MAX_GAP: i64 = 64 * EDGE_GAIN;
/// The same for a neighbour that has not pushed, once the node has excess. Long paths cause smaller gaps.
const MAX_CLIMB: i64 = 16 * MAX_GAP;
/// No neighbour's level counts for more than this, or than [`MAX_GAP`] above the node's own. A false level can
/// therefore not use up the range above it.
const MAX_ADOPTED_LEVEL: i64 = 1 << 60;

/// Excess that has moved for this many rounds sets a target, one step higher for every [`ROUNDS_PER_TARGET_STEP`].
const MIN_TARGET_AGE: u16 = 16;
const ROUNDS_PER_TARGET_STEP: i64 = 8;
const MAX_TARGET_STEP_COUNT: i64 = 32;

/// A level, which only rises.
#[derive(Debug)]
pub struct Level {
    value: i64,
    /// The level up to which the node rises as soon as its neighbours' levels allow.
    target: i64,
    /// One random bit for each node that this one knows of, which shows whether the network is small.
    size_sketch: u64,
}

impl Level {
    pub fn new(random_number: u8) -> Self {
        Self { value: 0, target: 0, size_sketch: 1 << (u32::from(random_number) % u64::BITS) }
    }

    pub fn get_value(&self) -> i64 {
        self.value
    }

    pub fn get_size_sketch(&self) -> u64 {
        self.size_sketch
    }

    /// Takes a neighbour's sketch, and returns whether the step changed. Passing that on gives all nodes the same step.
    pub fn merge_size_sketch(&mut self, size_sketch: u64) -> bool {
        let old_step = self.get_step();
        self.size_sketch |= size_sketch;
        self.get_step() != old_step
    }

    /// Returns the epsilon of push-relabel, by which each edge may be off. In a small network one wrong choice of loop
    /// is a large share of the optimum, and the extra rounds of a fine step cost little. The plan is at least
    /// (`EDGE_GAIN` − step) / (`EDGE_GAIN` + step) of the optimum, which is above 90% for a step of 1.
    pub fn get_step(&self) -> i64 {
        match self.size_sketch.count_ones() {
            0..=20 => 1,
            21..=44 => 2,
            _ => COARSE_STEP,
        }
    }

    /// Returns whether the network is small enough for a fine step.
    pub fn is_fine(&self) -> bool {
        self.get_step() < COARSE_STEP
    }

    pub fn raise_to(&mut self, value: i64) {
        self.value = self.value.max(value);
    }

    pub fn get_target(&self) -> i64 {
        self.target
    }

    /// Sets a new target for excess of `age`, once the last target has been reached.
    pub fn extend_target(&mut self, age: u16) {
        if age >= MIN_TARGET_AGE && self.target <= self.value {
            let step_count = (i64::from(age) / ROUNDS_PER_TARGET_STEP).min(MAX_TARGET_STEP_COUNT);
            self.target = self.value + step_count * self.get_step();
        }
    }

    /// Discards the rest of the target. A claim hides the residual that has kept the node below it, and after a rise
    /// the node would have to push back whatever the claim releases.
    pub fn drop_target(&mut self) {
        self.target = self.target.min(self.value);
    }

    /// Adopts the level of the highest residual if excess would take too long to climb to it.
    pub fn skip_climb(&mut self, highest_level: i64) {
        if highest_level > self.value + MAX_CLIMB {
            self.value = highest_level;
        }
    }

    /// Takes a target that a neighbour asks for.
    pub fn handle_request(&mut self, target: i64) {
        self.target = self.target.max(target.min(self.value + MAX_GAP));
    }

    /// Takes the level that a neighbour reported, and returns it within a range that cannot overflow.
    pub fn handle_peer_level(&mut self, peer_level: i64, has_pushed: bool) -> i64 {
        let peer_level = peer_level.clamp(0, MAX_ADOPTED_LEVEL.max(self.value + MAX_GAP));
        if has_pushed && peer_level > self.value + MAX_GAP {
            self.value = peer_level;
        }
        peer_level
    }
}
