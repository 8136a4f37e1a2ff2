//! Passes each driver's retirements of shared FIFO queues on to the others.
//!
//! The exchange is in the load's loop, ahead of the nemesis, so it usually carries only news. A driver that is new, or has
//! missed an exchange, may lack any retirement or have had its own lost. Then the drivers tell all that they know, in pages.

use driver::RetiredQueues;

#[derive(Default)]
pub(crate) struct Retirements {
    request: RetiredQueues,
    /// The numbers of the drivers that answered the last exchange.
    answered: Vec<u32>,
}

impl Retirements {
    pub fn take_request(&mut self) -> RetiredQueues {
        std::mem::take(&mut self.request)
    }

    /// Takes in the replies to a request, with each driver's number. Returns whether there is anything to pass on.
    pub fn hear(&mut self, replies: impl Iterator<Item = (u32, RetiredQueues)>) -> bool {
        let answered_before = std::mem::take(&mut self.answered);
        for (driver, RetiredQueues { retired, page }) in replies {
            self.answered.push(driver);
            self.request.page = self.request.page.into_iter().chain(page).min();
            for (queue, times) in retired {
                let known = self.request.retired.entry(queue).or_default();
                *known = times.max(*known);
            }
        }
        if self.answered != answered_before {
            self.request.page = Some(0);
        }
        !self.request.retired.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn old_retirements_are_asked_for_only_after_a_driver_has_come_or_missed_an_exchange() {
        let mut retirements = Retirements::default();
        let mut page_after = |replies: &[(u32, Option<u64>)]| {
            let reply = |&(driver, page): &_| (driver, RetiredQueues { page, ..RetiredQueues::default() });
            assert!(!retirements.hear(replies.iter().map(reply)));
            retirements.take_request().page
        };
        assert_eq!(page_after(&[(0, None), (1, None)]), Some(0));
        assert_eq!(page_after(&[(0, Some(2000)), (1, Some(1500))]), Some(1500));
        assert_eq!(page_after(&[(0, None), (1, None)]), None);
        assert_eq!(page_after(&[(0, None)]), Some(0));
        assert_eq!(page_after(&[(0, Some(2000)), (1, None)]), Some(0));
    }
}
