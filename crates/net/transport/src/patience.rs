//! Time-outs that stretch when this host is short of processor time.
//!
//! Work that is given up and begun again adds to the load that made it late. By the clock alone, an
//! overloaded domain can spend all its time on handshakes and finish none.

use std::time::Duration;

/// However slow the host's tasks are, a future gets this many turns among them.
const TURNS: u32 = 16;

/// The future's result, or `None` after `limit`, not counting the time by which this task ran late.
pub async fn within<T>(limit: Duration, future: impl Future<Output = T>) -> Option<T> {
    let mut future = std::pin::pin!(future);
    for _ in 0..TURNS {
        if let Ok(result) = tokio::time::timeout(limit / TURNS, &mut future).await {
            return Some(result);
        }
    }
    None
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn time_for_which_the_host_stood_still_does_not_count() {
        let limit = Duration::from_millis(16);
        let slow = async {
            for _ in 0..4 {
                std::thread::sleep(limit * 2);
                tokio::task::yield_now().await;
            }
        };
        assert_eq!(within(limit, slow).await, Some(()));
        assert_eq!(within(limit, std::future::pending::<()>()).await, None);
    }
}
