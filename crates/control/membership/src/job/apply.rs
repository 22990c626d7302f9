//! Which events fit which state of a job, and what each does.

use std::sync::Arc;

use causeway_wire::{Change, Digest};

use crate::{Ending, Event, Job, Life, Misfit, Phase, Token, Verdict};

impl Job {
    /// Appends an event to the log. After an error the job is as it was.
    pub fn apply(&mut self, event: &Event) -> Result<(), Misfit> {
        let phase = self.attempt().map(|attempt| attempt.phase);
        let running = self.life == Life::Running;
        let is_shelved = !self.shelved().is_empty();
        let was_safe = self.is_transit_safe();
        match (event, phase) {
            // A console can judge a replay only after its end.
            (Event::Fail(reason), _) => self.fail(reason),
            (Event::End(Ending::Cancelled), _) if is_shelved => self.cancel_shelved(),
            (Event::Restart(next), _) => self.enter_restart(next)?,
            (Event::Protect(event), _) if is_shelved => self.unshelve(event)?,
            _ if self.is_closed() => return Err(Misfit::Ending),
            (Event::Begin { token, resize, spawn, nodes }, _) => {
                self.begin(*token, resize, spawn, nodes)?;
            }
            (Event::Extend(extensions), _) => self.extend(extensions)?,
            (Event::Advance(steps), _) => self.advance_drains(steps)?,
            (
                Event::Prepare(_)
                | Event::PrepareBySnapshot(_)
                | Event::Commit
                | Event::Settle { .. }
                | Event::SettleAndForget { .. },
                _,
            ) if self.is_draining() => return Err(Misfit::Step),
            (Event::Prepare(site), Some(Phase::Staging)) if !self.stands_still() => {
                self.attempts.enter(Phase::Preparing(*site))
            }
            (Event::PrepareBySnapshot(begin), _) => self.prepare_by_snapshot(begin)?,
            (Event::Redirect(spares), _) => self.redirect(spares)?,
            (Event::Commit, Some(Phase::Staging | Phase::Preparing(_))) => self.commit()?,
            (Event::Abort(reason), Some(Phase::Staging | Phase::Preparing(_))) => {
                self.abort(reason)
            }
            (&Event::Settle { stall }, Some(Phase::Adopting(epoch))) => self.settle(epoch, stall),
            (&Event::SettleAndForget { stall }, Some(Phase::Adopting(epoch))) => {
                self.settle(epoch, stall);
                self.forget_history();
            }
            (Event::Refuse(token, reason), _) if !self.knows(*token) => {
                self.attempts.record(*token, Verdict::Refused(reason.clone()));
            }
            (Event::RefuseSpawn { parent, serial, reason }, _) => {
                self.answer_spawn(*parent, *serial, Err(reason.clone()));
            }
            (Event::Tidy, None) => self.tidy(),
            (Event::Drained, _) if self.members.drained() < self.epoch() => {
                self.members.drain_next(self.epoch())
            }
            (Event::Retire(world), _) if running && self.can_retire(*world) => {
                let members = self.map().world(*world).map(|seat| seat.member).collect();
                self.advance(Change::Leave(members))?;
                self.keep_snapshot_schedule();
            }
            (Event::Departed(epoch), _) if *epoch <= self.members.drained() => {
                self.forget_leavers(*epoch)
            }
            (Event::Died(deaths), _) => self.bury(deaths.iter().cloned().collect())?,
            (Event::Lost(nodes), _) => self.lose(&nodes.iter().copied().collect())?,
            (Event::LostFinished(nodes), _) if !running => {
                self.drop_hosts(&nodes.iter().copied().collect());
            }
            (Event::Finished(nodes), _) if !running => {
                Arc::make_mut(&mut self.nodes.finished).extend(nodes)
            }
            (Event::Allow(more), _) => {
                *Arc::make_mut(&mut self.spec).allowances = self.spec.allowances.and(more)
            }
            (Event::Abandon(token, nodes), _) => {
                self.lose(&nodes.iter().copied().collect())?;
                self.attempts.record(*token, Verdict::Done { epoch: self.epoch(), stall: None });
            }
            (Event::Console(id, site), _) => self.console = Some(Arc::new((*id, site.clone()))),
            (&Event::Batch(batch), _) => self.batch = Some(batch),
            (Event::Standbys(nodes), _) => self.standbys.clone_from(nodes),
            (Event::PruneHosts, None) => self.prune_hosts(),
            (Event::SetSends(mode), _) => Arc::make_mut(&mut self.spec).settings.sends = *mode,
            (Event::Protect(event), _) => self.protect(event)?,
            (Event::Signal(token, signal), _) => {
                self.signals.add(*token, *signal, self.next_member())
            }
            (Event::Incomplete(nodes), _) => self.closing.incomplete.extend(nodes),
            (&Event::Finalized(world), _) if running => _ = self.closing.finalized.insert(world),
            (&Event::End(ending @ Ending::ConsoleLost), _) if !self.is_doomed() => {
                self.shelve(ending)
            }
            (Event::End(Ending::ConsoleLost), _) => self.closing.is_console_lost = true,
            (Event::End(ending), _) if !self.is_doomed() => self.end(*ending),
            (Event::Close, _) if !running => self.close(),
            _ => return Err(Misfit::Step),
        }
        self.review_transit(was_safe);
        self.chain.push(event);
        self.kept_bytes += size_of::<Digest>();
        if crate::invariants::ARE_ASSERTED {
            self.assert_invariants();
        }
        Ok(())
    }

    /// Whether the log holds the request with this token.
    pub(crate) fn knows(&self, token: Token) -> bool {
        self.verdict(token).is_some() || self.open_attempts().any(|at| at.token == token)
    }
}
