use lanternfall_world::LogLine;

#[derive(Default)]
pub struct LogRing {}

impl LogRing {
    pub fn push(&self, _line: LogLine) {}
}
